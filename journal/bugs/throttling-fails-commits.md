# A throttled bucket failed commits

- **Found by** the record tester (a model).
- **Symptom.** At five requests a second, 26 to 43 of 150 small queries got 40003.
- **Cause.** The 30 s of a commit included its wait in the process's own queue for the bucket.
- **Fix.** That timeout stands still while the process queues requests for a bucket that serves some.
- **Open.** Renewals of claims wait in the same queue, so another coordinator may collect a throttled one's queries.
- **Tests.** `test_wait_for_a_throttled_bucket_fails_no_commit` in `tests/faults/test_store_outages.py`.
