# A larger worker held unreserved memory

**Found by** the sharing fixer (a model), from a suspicion. With workers of 1 and 32 threads, `--audit-memory` reported 4 MB of unreserved
memory for an aggregation of 300 columns.

**Cause.** The empty tables of a plan grow with the threads and the pool, and were bounded for the smallest worker.

**Fix.** They are bounded for the most threads and the largest pool, and a waiting query is planned again if a larger worker arrives.

**Cost.** In a mixed cluster, the smaller workers reserve more than they need.

**Left.** That made a worker of 140 MB beside one of 2 GB refuse a query of 40 joins, which reopened H26. A plan that would be refused
is therefore bounded for the smallest worker, as before, and a larger worker then holds unreserved memory. Such a plan [now runs on the larger workers](query-exceeds-smallest-worker.md).

**Test.** `tests/execution/test_memory_audit.py::test_empty_operators_are_reserved_on_a_larger_worker`.
