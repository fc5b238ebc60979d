# H20: a query that crashed workers failed its neighbour

**Found by** the record tester (a model). The crashing query's last attempt started 30 s into the neighbour's, and both failed.

**Cause.** Every query beside a crash was charged for good, and a last attempt may wait only so long to run alone.

**Fix.** A crash is no longer charged to a query once an attempt of it has computed twice as long as the crashed one, plus 3 s.

That left the second of two long neighbours, which started together with the crashing query after 30 s (found by the scheduler tester, a model).

**Second fix.** `scheduler/crashes.rs`. A worker lets one suspect compute at a time, with the earliest deadline, until it is cleared. A crash fails a suspect
only if no other was active, and the failure refunds its crashes to the rest. Crashes and storage errors are counted separately.

A second crashing query with fewer than three crashes could still fail an innocent suspect. So beside queries that have never been suspects, a suspect
fails only from its seventh crash, by which time those are suspects too. The second scheduler tester (a model) found this case independently.

That tester also found a regression: a suspect that used one thread of many took minutes to be cleared, while the others stayed suspended. A suspect's
progress is now also measured by the elapsed time in which it used any CPU.

**Cost.** After three crashes a query may wait for each other suspect, for twice the time at which that one's crashes came, plus 3 s. Under load the query crashes seven or more workers instead of four.

**Left.** The evidence is circumstantial. Seven crashes with different causes fail a query that none of its attempts has outlived.

**Tests.** `simulation/crashes.rs`, `a_long_query_outlives_a_query_that_kills_workers`, and `tests/faults/test_restarts.py`.
