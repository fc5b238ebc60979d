# L3: `CREATE TABLE AS` confirmed tables that could not be read

- **Found by** the store tester (a model).
- **Symptom.** A footer of over 64 MiB or a row of over 8 MiB failed every later query. A table with no columns lost its rows.
- **Cause.** Only the reader checked its limits.
- **Fix.** A file ends when a bound on its footer reaches 32 MiB, so wide tables are written and read. An oversize row fails the statement
  with 54000, and no columns with 0A000, also in a Parquet export.
- **Tests.** `tests/store/test_created_tables.py`.
