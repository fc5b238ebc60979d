# Planning a join over the cache's hot keys panicked

- **Found by** the planner tester (a model), with `python -m sql_fuzz --queries 1 --seed 8805597 --partition-cache force`. 0.5.0 has it too.
- **Symptom.** The coordinator logged a panic of a planning thread. The panic was caught, and the answer equalled DuckDB's.
- **Cause.** A region's replicated input was asked for every column that any operator of the region reads, including its own operators. A semi or anti join in that input therefore
  emitted its right key. If that join read the cache too, its hot branch removed duplicates of a float key under a new column, and so lacked one that the ordinary branch had.
- **Wrong plans.** By reading the code, there were none without the panic. The extra columns are not outputs of the replicated relation, so no operator above it could read them.
- **Fix.** The input is asked only for columns that it outputs.
- **Cost.** None. Fewer columns are broadcast.
- **Test.** `test_hot_branch_is_planned_without_a_panic` in `tests/sql/test_random_queries.py`.
