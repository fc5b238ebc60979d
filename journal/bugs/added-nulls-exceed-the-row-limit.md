# `ADD COLUMN` makes a row of nearly 8 MiB exceed the limit

- **Found by** the SQL tester (a model) as a lead, and reproduced by the store's fixer (a model).
- **Symptom.** A row within a few bytes of the limit gets a column without a default. Queries that read both columns then fail with 54000. No value is lost.
- **Cause.** A NULL has the size of its type in a batch, and such a statement reads no row. With a default, the rows are rewritten and the statement is refused.
- **Open.** The catalog does not have a table's largest row, so a refusal would scan every table at each `ADD COLUMN`. A lower limit for writers would refuse rows that 0.5.0 accepts.
- **Test.** `test_added_nulls_leave_a_row_readable` in `tests/known_bugs/test_store_issues.py`.
