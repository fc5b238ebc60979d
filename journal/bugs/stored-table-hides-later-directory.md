# A table of the store hid a later directory of `--data`

- **Found by** the access tester (a model), by reading the code.
- **Symptom.** A query of a name that a new directory also had returned the stored table's rows, with no sign of the other.
- **Cause.** `--data` was read only for a name that the catalog lacks, because its mount may hang.
- **Failed attempt.** A query failed with 42P07, as for a directory and a file of one name, unless `--data` took over a second to answer. The tester of the fix (a model) showed that
  `COPY orders TO 'DATA/orders.parquet'`, or an empty directory, then disabled a confirmed table for all users, also at an upgrade. That is worse than a name that keeps its meaning, so it was undone.
- **Test.** `test_stored_table_hides_no_later_directory` in `tests/known_bugs/test_table_issues.py`.
