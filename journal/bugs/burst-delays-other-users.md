# M4: a burst of underestimated queries delayed other users

- **Found by** the tester of the last fixes (a model).
- **Symptom.** Behind one user's 150 queries of 0.2 s that were classed as short, another user's such query took 24 to 30 s.
- **Cause.** Small short queries get their slots at once, so 48 of the burst left the fair queue. Workers do not know users: the other query waited for those,
  was preempted for later ones, and then waited as a medium query.
- **Fix.** A user's short queries stay in the fair queue while that user has four in progress for each thread of the cluster (`scheduler/bursts.rs`). A query on
  other columns passes, and so do all once one on the same columns has proved to be short.
- **Failed attempt.** Counting every running query held back queries behind ones that only waited for S3 (`test_31_queries_write_results_to_s3_at_once`).
- **Two regressions,** found by the scheduler tester (a model), and never released. Medium queries counted but were never held, so they starved a short one. And lookups that
  waited 200 ms for S3 lost most of their throughput. Only queries that were admitted as short count now, and a short completion lifts the limit.
- **Left.** A burst is not limited if its queries all read different columns, or if it follows a cheap query on its columns within 3 s.
  The case `burst_on_different_columns` in `tests/execution/test_user_turns.py` is expected to fail: 52 of 60 queries finished while the other user's was in progress.
- **Tests.** `tests/execution/test_user_turns.py`, and the last three of `simulation/scheduling.rs`.
