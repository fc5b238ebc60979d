# A transaction read a replaced table as empty

- **Found by** the store tester (a model).
- **Symptom.** After `COMMENT` or `ALTER TABLE` in a transaction, a table that another session replaced or dropped had no rows. The transaction's own rows showed NULL in another session's new `NOT NULL` column.
- **Cause.** The transaction's changes were laid over each newer catalog unchecked, so its old definition met the new table's files.
- **Fix.** A statement that reads a relation first validates the steps that changed it, as the commit does, and fails with 40001. The cost is one replay of the steps for each such relation.
- **Tests.** `test_query_fails_on_a_table_whose_own_changes_conflict` in `tests/store/test_concurrent_definitions.py`.
