# H4: costly scans starved the other queries of their class

**Found by** the memory tester (a model). Beside one underestimated medium query, another got no CPU at all.

**Cause.** The limit on live scans counted each by the class that its query had when the split started. A scan keeps its thread
for its whole split, even after a demotion and while it gets no CPU. The reserve had four threads, for short queries only.

**Fix.** A scan is limited only by the scans of queries that are at present at least as urgent, and by the total. The reserve is open
to any query that is more urgent than one with a live task, for one drain and one other task, and grows with the pool.

**Cost.** More scans can be suspended at once, within the same total and the same half of the pool. A query in the reserve runs on one lane.
Each thread of the reserve touched about 50 kB of stack: 3.3 MB in all at 200 MB, against an allowance of 3.1 MB and 1 MB of slack.

**Left.** Each suspended task keeps its scratch, so enough costly queries still use up the pool: on a worker of 200 MB, a cheap
query ran beside 16 to 20 of them, and not beside 20 to 24 (`tests/known_bugs/H4_runaways_fill_scratch.py`). Only restarting one would help.

**Tests.** `tests/test_costly_queries.py::test_underestimated_queries_starve_no_other`, and the tests of `worker/src/scheduler/limits.rs`.
