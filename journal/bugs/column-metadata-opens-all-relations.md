# Column metadata opened every relation, outside the budget

- **Found by** the clients tester (a model), in three ways.
- **Symptom.** With 220,000 columns in all, no client could describe one table (54000). 300 simultaneous readers took a coordinator past its budget. Tables
  on a hung mount delayed the description of a healthy one by 30 s for every 8 of them, and then appeared with no columns.
- **Cause.** `system.columns` was built for all relations before any filter, and then inlined. Errors of opening a relation were discarded.
- **Fix.** `pg_catalog/column_filter.rs` derives from the query the relations that it can return, and only those are opened. Two statements at a time
  describe many relations, and each waits for its planning memory. Over 50,000 columns go to the workers as a temporary table. A storage error fails the statement.
- **Rejected.** Pushing filters down in the planner, which gets the table only after it is built.
- **Regression of the fix,** found by the mounts tester (a model). Readers held their permit while a mount hung, so the others waited 30 s for every two. A permit is
  now given up when one relation takes 3 s, so six such readers fail after 30 to 36 s. Each `LIKE` pattern was also compiled for each relation, which stalled the coordinator for seconds.
- **Test.** `tests/clients/test_column_metadata.py`, and the metadata queries in `tests/faults/test_mounts.py`.
- **Failed attempt.** The 3 s first covered all relations. The final tester (a model) showed that on S3 with some latency every reader then lost its permit, and
  memory had no bound.
