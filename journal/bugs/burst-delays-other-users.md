# M4: a burst of underestimated queries delayed other users

- **Found by** the tester of the last fixes (a model).
- **Symptom.** Behind one user's 150 queries of 0.2 s that were classed as short, another user's such query took 24 to 30 s.
- **Cause.** Small short queries get their slots at once, so 48 of the burst left the fair queue. Workers do not know users: the other query waited for those,
  was preempted for later ones, and then waited as a medium query.
- **Fix.** A user's short queries stay in the fair queue while that user has four cheap ones computing for each thread of the cluster. A query on other columns
  than those passes, so that a shared login's other work does not wait.
- **Failed attempt.** Counting every running query held back queries behind ones that only waited for S3 (`test_31_queries_write_results_to_s3_at_once`).
- **Left.** A burst whose queries all read different columns is not limited.
- **Tests.** `tests/test_user_turns.py`, and `a_user_has_four_short_queries_in_progress_for_each_thread` in the simulation.
