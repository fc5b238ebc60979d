# A buffered `INSERT` used a stale definition

- **Found by** the clients tester (a model).
- **Symptom.** After another session's `DROP COLUMN price, ADD COLUMN price`, the next `INSERT` of a transaction lost its value, and the commit succeeded.
- **Cause.** Consecutive `INSERT`s cached the definition as if the table were locked.
- **Fix.** Before the rows are written, each cached definition that was used again is compared with the current one, and a difference in what the statement stores is 40001.
  A statement that fails on the cached definition is tried on the current one. Reading the catalog for each statement would be exact, but costs a request to the store for each row of `executemany`.
  The cost is one request for each run, and 40001 also if the change followed the last `INSERT`.
- **Tests.** `test_buffered_insert_does_not_commit_on_a_stale_definition` and `test_buffered_insert_uses_an_added_column` in `tests/store/test_concurrent_definitions.py`.
