# L8: `CREATE TABLE IF NOT EXISTS ... AS` counted discarded rows

- **Found by** the clients tester (a model).
- **Symptom.** The tag was `SELECT 1000` although another session had created the name meanwhile.
- **Cause.** The tag came from the manifest, whatever the catalog change did.
- **Fix.** The tag follows the change. In the extended protocol the tag precedes the commit at `Sync`, so a commit that would then discard the rows fails with 40001.
- **Tests.** `test_discarded_rows_are_not_counted_in_the_tag` in `tests/store/test_transactional_ddl.py`, and
  `test_commit_fails_rather_than_discard_the_rows_of_its_tag` in `tests/clients/test_postgres_messages.py`.
