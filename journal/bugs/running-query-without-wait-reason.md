# A query that waited for threads had no wait reason

**Found by** the clients tester (a model). A query showed as `running` while its `cpu_ms` did not grow.

**Cause.** Only the coordinator's own phases had wait reasons.

**Fix.** An execution's metrics say whether it has a queued task or is suspended. After a second without CPU time, that is its `wait_reason`.

**Test.** `tests/execution/test_costly_queries.py::test_query_that_waits_for_threads_has_a_wait_reason`.
