# P2: `SELECT * FROM system.queries` failed with a full history

- **Found by** the testers of the request record and of memory (models).
- **Symptom.** 54001, "the plan, with its constants, has 1158567 bytes".
- **Cause.** A system table's rows are constants of the plan, and the limit for plans that are sent to workers also applied on the coordinator.
- **Fix.** It no longer does; the planning budget bounds such a plan. The `sql` column refers to the history's text instead of copying it.
- **Limit.** A query that joins a system table with a user's table, or that moves to the cluster, still has the limit.
- **Test.** `test_history_that_exceeds_the_limit_of_a_plan_is_readable` in `tests/store/test_saved_results.py`.
