# A view silently came to read other columns or tables

- **Found by** the store, planner and access testers (models).
- **Symptom.** After `CREATE OR REPLACE` without a column, a name in a view meant an outer table's column. After `ADD COLUMN` or a new file, `ORDER BY 3` meant the new column.
  A temporary or uncommitted view read the table or column that another session had given its name.
- **Cause.** A view's text is resolved for each query, and the catalog had only the names of its relations. `ALTER TABLE` searched views for words, and saw no other session's.
- **Fix.** The planner records what each name, position, column alias, set operation, subquery's output and `NATURAL JOIN` resolves to. A view stores that record, and fails with 42703 when a part
  of its text has none of its recorded columns. A check at the time of the change would need no new field, but cannot see new files or other sessions.
  A view of an earlier release gets its record in the transaction that first replaces or alters what it reads.
  A relation keeps the id of the first one that it replaces, by which a temporary view finds it and a new view is validated at its commit.
  A view of an Iceberg catalog's table fails if a schema hides the namespace, and no relation can take the name of an absent `--data` table that a view reads.
  The tester of the SQL fixes (a model) found that the first record missed `ORDER BY ALL`, the sides of `USING`, and a new column of another letter case.
- **Cost.** The catalog has two new optional fields, `bindings` and `original_id`. 0.5.0 refuses a catalog that has either, so it cannot share a store with a newer coordinator that has created a view or replaced a relation.
  A view of an earlier release is not checked against new files until it has its record.
- **Tests.** `tests/store/test_view_bindings.py` and `tests/store/test_random_interleavings.py`.
