# H20: a query that crashed workers failed its neighbour

**Found by** the record tester (a model). The crashing query's last attempt started 30 s into the neighbour's, and both failed.

**Cause.** Every query beside a crash was charged for good, and a last attempt may wait only so long to run alone.

**Fix.** A crash is no longer charged to a query once an attempt of it has computed twice as long as the crashed one, plus 3 s.

That left the second of two long neighbours, which started together with the crashing query after 30 s (found by the scheduler tester, a model).

**Second fix.** `scheduler/crashes.rs`. A worker lets one suspect compute at a time, with the earliest deadline, until it is cleared. A crash fails a suspect
only if no other was active, and the failure refunds its crashes to the rest. Crashes and storage errors are counted separately.

**Cost.** The query may crash more workers: up to 6 in the simulation, beside 12 long neighbours.

**Left.** The evidence is circumstantial. A suspect that has not been cleared still fails if a fourth crash has another cause, such as a second
crashing query with fewer than three crashes. Excluding that would need each suspect to have its workers to itself.

**Tests.** `simulation/crashes.rs`, `a_long_query_outlives_a_query_that_kills_workers`, and `tests/test_restarts.py`.
