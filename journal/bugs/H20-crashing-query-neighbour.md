# H20: a query that crashed workers failed its neighbour

**Found by** the record tester (a model). The crashing query's last attempt started 30 s into the neighbour's, and both failed.

**Cause.** Every query beside a crash was charged for good, and a last attempt may wait only so long to run alone.

**Fix.** A crash is no longer charged to a query once an attempt of it has computed twice as long as the crashed one, plus 3 s.

**Left.** Of several long neighbours only the first runs alone. The others start together with the crashing query after 30 s, and can fail with it
(`tests/known_bugs/H20_second_neighbour_fails.py`). Sparing all last attempts of a shared crash would let a query crash up to 16 workers.

**Test.** `simulation/recovery.rs`: `a_long_query_outlives_a_query_that_kills_workers`.
