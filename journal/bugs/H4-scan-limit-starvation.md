# H4: costly scans starved the other queries of their class

**Found by** the memory tester (a model). Beside one underestimated medium query, another got no CPU at all.

**Cause.** The limit on live scans counted each by the class that its query had when the split started. A scan keeps its thread
for its whole split, even after a demotion and while it gets no CPU. The reserve had four threads, for short queries only.

**Fix.** A scan is limited only by the scans of queries that are at present at least as urgent, and by the total. The reserve is open
to any query that is more urgent than one with a live task, for one drain and one other task, and grows with the pool.

**Cost.** More scans can be suspended at once, within the same total and the same half of the pool. A query in the reserve runs on one lane.
Each thread of the reserve touched about 50 kB of stack: 3.3 MB in all at 200 MB, against an allowance of 3.1 MB and 1 MB of slack.

**Second fix.** Each suspended task keeps its thread and scratch, so about 20 costly queries still filled the reserve at 200 MB, and more filled the slots of
short queries. A query that has been starved for 2 s now preempts an underestimated one (`worker/src/control/preemption.rs`), which loses its work.
Preempting only demoted queries failed: among 30, most got too little CPU time to be demoted. Four large short queries that waited for memory
also kept a small one in the fair queue (found by the second scheduler tester, a model), so each now does that for half a second at most.

**Tests.** `tests/execution/test_costly_queries.py::test_underestimated_queries_starve_no_other`, `demoted_queries_do_not_keep_the_slots_of_short_ones` in the simulation, and the tests of `worker/src/scheduler/limits.rs`.
