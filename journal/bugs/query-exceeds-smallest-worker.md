# On workers of different sizes, a query failed depending on its placement

**Found by** `memory_fuzz`, once it mixed worker sizes: seeds 300018, 300019, 302525, 302829 and 302941 were refused, and then succeeded alone.

**Symptom.** 53000 or 53200 whenever rotation, or a split, chose the small worker. A plan that fitted only by the smallest worker's bound also held megabytes of
unreserved memory on a larger one, which [an earlier fix](fixed-memory-on-a-larger-worker.md) had left.

**Cause.** "It can never fit" was judged by one worker, and was final.

**Fix.** A query that does not fit is placed again on only the workers with larger pools, and planned for those. It fails when none is left. The planner's
fallback to the smallest worker's bound is deleted, so every plan is bounded for its largest worker.

**Cost.** Such a query does not use the small workers, and shares no pass. A row that fits nowhere costs one attempt for each size of pool.

**Tests.** `test_a_query_that_exceeds_the_smallest_worker_runs_on_the_others` in `tests/test_scratch_retry.py`, and
`test_empty_operators_that_exceed_the_smallest_worker_are_reserved_on_a_larger_one` in `tests/test_memory_audit.py`.
