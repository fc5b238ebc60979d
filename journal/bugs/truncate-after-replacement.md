# `TRUNCATE` deleted the unread rows of a replaced table

- **Found by** the store tester (a model).
- **Symptom.** A transaction archived a table, another session replaced it, and the first one truncated it and committed. The new rows were in neither table.
- **Cause.** The commit compared a read relation only if the transaction had set its key, and read files only by the old relation id. `TRUNCATE` sets no key, and had the new id.
- **Fix.** Each change records the key that its relation had, and the commit compares every read key whose relation is set or emptied.
  A read records the committed definition, not the transaction's own. That covers a read after a change that is rolled back, and ends a false 40001
  after a transaction's own first `INSERT` into a computed `numeric`.
- **Tests.** `test_truncate_keeps_the_unread_rows_of_a_replacement` and `test_transaction_does_not_conflict_with_its_own_insert` in `tests/store/test_concurrent_definitions.py`, and `tests/store/test_random_interleavings.py`.
