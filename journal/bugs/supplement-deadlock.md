# Queries with very large rows waited for each other, 30 s at a time

**Found by** `memory_fuzz`: seeds 301515, 303529 and 304467 reached the statement timeout of 120 s.

**Cause.** A task that exceeds what the pool can give adds half of the static scratch, and only one task could hold that. The holder waited in the pool for another
query's minimum, and that query's task waited for the static scratch, outside the pool's queue. So the pool's deadlock check did not see the cycle.

**Fix.** Such tasks hold the static part together, and all queue in the pool. One at a time starts with it.

**Tests.** `test_queries_that_also_need_static_scratch_do_not_wait_for_each_other` in `tests/execution/test_scratch_retry.py`, and
`tasks_that_need_the_supplement_claim_together_and_start_in_turn` in `crates/worker/src/scheduler/limits.rs`.
