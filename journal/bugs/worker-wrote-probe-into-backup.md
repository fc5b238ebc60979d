# A worker wrote `probe` into a restored backup, which was then refused

- **Found by** the operator tester (a model).
- **Symptom.** After a hung S3 server was replaced by one with a backup, the coordinator reported a lost transaction and did not start.
- **Cause.** A worker wrote `probe` to learn when the outage had ended. The absence of that object is what marks a backup.
- **Fix.** The worker writes the cancellation of query 0 instead. That needs no new name in the store, and collectors already expire it.
- **Cost.** One small object for `--result-retention` after an outage.
- **Test.** `test_backup_starts_after_a_worker_had_an_outage` in `tests/store/test_old_disks.py`, which failed without the fix.
