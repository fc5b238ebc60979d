# A pause of a coordinator deleted its sessions' temporary tables

- **Found by** a reading of the code, and reproduced by the known tester (a model).
- **Symptom.** After a pause past `--orphan-timeout` beside another coordinator, a live session's temporary table gave 40001.
- **Cause.** Only the coordinator's claims kept the files, and the collector took silence for an exit.
- **Fix.** Ported from 39754478: a collector keeps a silent coordinator's claims on temporary tables for `--result-retention`. They also count while the store is full.
  That alone still lost a table if the pause came within a second of its commit, so a commit now waits up to 5 s until the claim is stored.
- **Limit.** A pause cannot be told from an exit, so one of over `--result-retention` still loses them, with an error.
- **Cost.** One write for each commit that adds temporary files. Those of a killed coordinator stay for an hour by default.
- **Tests.** `tests/store/test_temporary_claims.py`. `test_temporary_table_lasts_as_long_as_its_session` restarts its killed coordinator with a retention of 3 s.
