# `plimsoll sql` wrote unusable JSON and Parquet for a repeated column name

- **Found by** a later clients tester (a model).
- **Symptom.** `SELECT sum(a), sum(b)` gave a repeated key, of which parsers keep one, or a file that readers refuse, with status 0.
- **Cause.** The writers did not check the names.
- **Fix.** They fail with 42701, as `COPY` to Parquet does.
- **Test.** `test_repeated_column_name_is_refused` in `tests/clients/test_sql_command.py`.
