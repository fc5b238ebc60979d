# A throttled bucket failed commits

- **Found by** the record tester (a model).
- **Symptom.** At five requests a second, 26 to 43 of 150 small queries got 40003.
- **Cause.** The 30 s of a commit included its wait in the process's own queue for the bucket.
- **Fix.** That timeout stands still while the process queues requests for a bucket that serves some reads and writes, for up to 90 s.
- **A first attempt** had no such limit, and did not tell reads from writes. The tester of the fix (a model) showed that a bucket that refused only writes held statements without end.
- **Open.** Renewals of claims wait in the same queue, so another coordinator may collect a throttled one's queries.
- **Tests.** `test_wait_for_a_throttled_bucket_fails_no_commit` and `test_bucket_that_refuses_only_writes_fails_a_commit_within_a_minute` in `tests/faults/test_store_outages.py`.
