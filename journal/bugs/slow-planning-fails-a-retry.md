# One crash failed a query whose planning took over 40 s

- **Found by** the review of the promises (a model). The promise of one fault had gained this exception. Many queries that were planned again together could meet it too.
- **Cause.** A retry on fewer workers always needed a new plan, and fails unless it starts within 40 s.
- **Fix.** After 15 s it runs its previous plan, with all widths limited to the remaining workers (`scheduler/plan_reuse.rs`), and the new planning is cancelled.
- **Left.** A plan is not reused if a worker with another size of pool, or more threads, has become usable since it was made.
- **Tests.** `restarts_whose_planning_is_slow_run_their_previous_plans` in `simulation/recovery.rs`, and `test_answers_are_exact_on_fewer_workers_than_planned` in
  `tests/execution/test_unequal_weights.py`, for which `force_planned_workers` exists. The record tester (a model) had 18 queries of 3 s of planning fail together; none does now.
- **Random queries.** `sql_fuzz` gave no wrong answer in 2,000 queries each for 18 workers on 1, 3 on 2 and 20 on 3, and in 800 for 25 on 17. Three were refused. TPC-H and the queries
  of hot keys were exact for 25 on 17, with forced hashing, relays and filters.
- A patched build that planned every query for 400 workers and
  limited it to 1, 2 or 3 also gave the reference's answers in the tests of TPC, random queries, random joins and hot keys, with and without forced relays and filters.
