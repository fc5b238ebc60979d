# Planning a join over the cache's hot keys panics (open)

- **Found by** the planner tester (a model), with `python -m sql_fuzz --queries 1 --seed 8805597 --partition-cache force`. 0.5.0 has it too.
- **Symptom.** The coordinator logs a panic of a planning thread. The panic is caught, and the answer equals DuckDB's.
- **Cause.** `lower_hot_branch` expects the hot branch to emit each column of the ordinary one, and one is missing. There was no time to find out why.
- **Test.** `test_hot_branch_is_planned_without_a_panic` is expected to fail.
