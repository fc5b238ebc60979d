# An outage of 12 s failed a query that had done all its work

- **Found by** the store's fixer (a model), who paused and killed MinIO under load to examine C22.
- **Symptom.** `CREATE TABLE AS` and queries failed with 58030 after their publication.
- **Cause.** A publication is retried for 30 s, but the verification after it had only the 11 s of the S3 client.
- **Fix.** A part whose verification meets a storage error is verified once more, if the store answers within 30 s of the first try.
- **Cost.** While the store stays down, such a statement fails after 33 s, and a table's after 38 s.
- **Test.** `test_verification_outlasts_an_outage` in `tests/store/test_store_recovery.py`.

**A gap**, found by the tester of the late fixes (a model). An outage of 22 s that dropped requests still failed the statement, because the one poll that was sent during it
outlasted the deadline. Each poll now has a timeout of 3 s, so a store that answers more slowly than that gets no second verification. The test's `silent` cases show it.
