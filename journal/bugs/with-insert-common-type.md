# `WITH ... INSERT ... VALUES` stored other values

- **Found by** the store tester (a model).
- **Symptom.** `'00742'` became `742` in a `text` column, a timestamp lost its time, and `DEFAULT` failed. So it was with `INSERT INTO t (VALUES ...)`. `NULL` was refused for a map column.
- **Cause.** With a `WITH` clause or parentheses, the list was planned as an ordinary query, whose entries get a common type. A literal `NULL` was converted from text.
- **Fix.** Only a list with its own `WITH`, `ORDER BY` or `LIMIT` is an ordinary query, as in PostgreSQL. NULLs need no conversion.
- **Tests.** `with_clauses` and `test_null_can_be_inserted_into_a_map` in `tests/sql/test_statement_forms.py`.
