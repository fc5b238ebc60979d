# On workers of different sizes, a query failed depending on its placement

**Found by** `memory_fuzz`, once it mixed worker sizes: seeds 300018, 300019, 302525, 302829 and 302941 were refused, and then succeeded alone.

**Symptom.** 53000 or 53200 whenever rotation, or a split, chose the small worker. A plan that fitted only by the smallest worker's bound also held megabytes of
unreserved memory on a larger one, which [an earlier fix](fixed-memory-on-a-larger-worker.md) had left.

**Cause.** "It can never fit" was judged by one worker, and was final.

**Fix.** A query that does not fit is placed again on only the workers with larger pools, and planned for those. It fails when none is left. The planner's
fallback to the smallest worker's bound is deleted, so every plan is bounded for its largest worker.

**Cost.** Such a query does not use the small workers, and shares no pass. A row that fits nowhere costs one attempt for each size of pool.

**Tests.** `test_a_query_that_exceeds_the_smallest_worker_runs_on_the_others` in `tests/execution/test_scratch_retry.py`, and
`test_empty_operators_that_exceed_the_smallest_worker_are_reserved_on_a_larger_one` in `tests/execution/test_memory_audit.py`.

## Regressions of this fix

The tester of the SQL fixes (a model) found three. None was released.

| Symptom | Cause | Fix |
|---|---|---|
| With three sizes of pool, the coordinator's stack overflowed, or a query was retried without end, once the largest worker was lost or occupied | The query fell back to workers that were excluded already, and they were excluded again | An exclusion must raise the query's bound, or the query fails |
| A query failed while another occupied the only larger worker | Occupied workers were removed before the larger ones were chosen | The larger ones are chosen first |
| A retry waited on a worker that could never give its scratch | The worker granted such a request only when idle | It starts at once, and then moves to a larger worker |

Their tests are in `tests/execution/test_scratch_retry.py`, from `test_a_query_fails_once_the_only_worker_that_it_fits_on_is_lost` on.

[A later fix](larger-workers-unavailable.md) covers larger workers that are excluded or gone.

**Last regression,** found by the tester of the last fixes (a model). An attempt that had fallen back to a small worker failed although the large one had
returned. It is retried whenever a larger worker exists: `test_a_query_returns_to_a_restarted_larger_worker`.
