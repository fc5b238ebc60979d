# A large system table could not be joined to a user's table

- **Found by** the clients tester (a model).
- **Symptom.** 54001 once the system rows that the query used exceeded 1 MiB, and for a result that was too large for the coordinator.
- **Cause.** The rows were constants of the plan, which every worker decodes.
- **Fix.** A query on the workers reads a system table of over 128 KiB from a temporary Parquet file, as it does a large saved result.
- **Regressions of the fix,** found by the numeric tester (a model). A query that the coordinator handed on kept its planning memory while it waited for a
  writer's, so eight readers blocked each other for 300 s; it now starts with a new budget. The table was also written as one batch, for which writers had no memory.
- **Cost.** One more write to the store for such a query.
- **Test.** `test_large_history_is_read_on_the_workers` in `tests/clients/test_coordinator_memory.py`.
