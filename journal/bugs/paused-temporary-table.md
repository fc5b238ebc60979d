# A pause of a coordinator deleted its sessions' temporary tables

- **Found by** a reading of the code, and reproduced by the known tester (a model).
- **Symptom.** After a pause past `--orphan-timeout` beside another coordinator, a live session's temporary table gave 40001.
- **Cause.** Only the coordinator's claims kept the files, and the collector took silence for an exit.
- **Fix.** Ported from 39754478: a collector keeps a silent coordinator's claims on temporary tables for `--result-retention`. They also count while the store is full.
  That alone still lost a table if the pause came within a second of its commit, so a commit now waits up to 5 s until the claim is stored.
- **A second loss,** reproduced from a lead by the store's fixer (a model), in two of four runs of seven pauses under inserts. The commit checked that its write was pending, then stored the claim, and ignored a
  failure of that. A pause between the two confirmed an `INSERT` whose files were collected, and every later query of the table failed.
  The claim is now stored first, or the commit fails. A collector may have read the claims just before, so it deletes a write's files only half an orphan timeout after their end. Both tests failed without this.
- **Limit.** A pause cannot be told from an exit, so one of over `--result-retention` still loses them, with an error.
- **Cost.** One write for each commit that adds temporary files. An uncommitted table's files stay 10 s longer. Those of a killed coordinator stay for an hour by default.
- **Tests.** `tests/store/test_temporary_claims.py`. `test_temporary_table_lasts_as_long_as_its_session` restarts its killed coordinator with a retention of 3 s.
- **A regression,** found by the tester of the fix (a model). The claim's write used no reserve, so on a full store it failed a transaction that also dropped a table. If the transaction removes a table's files,
  that write may now use all blocks but the last, which stays for a commit that is sure to free space. With only that block left, the table must be dropped alone.
  The test is `test_temporary_table_fails_no_drop_on_a_full_store` in `tests/store/test_reserve.py`, which failed without the fix.
- [A third loss](collector-overwrote-temporary-claim.md) needed two pauses.
