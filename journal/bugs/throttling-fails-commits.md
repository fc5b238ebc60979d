# A throttled bucket failed commits

- **Found by** the record tester (a model).
- **Symptom.** At five requests a second, 26 to 43 of 150 small queries got 40003.
- **Cause.** The 30 s of a commit included its wait in the process's own queue for the bucket.
- **Fix.** The requests of a commit, and the renewals of claims, pass the others in that queue. A query reaches its commit through the same queue, so commits arrive no faster than they are served.
- **Failed attempts.** The timeout stood still while the process queued requests. Without a limit, a bucket that refused only writes held statements without end. With a limit of 90 s, one that refused
  only the catalog's prefix held a commit for 120 s, where 0.5.0 had ended it at 30 s. The testers of those fixes (models) found both.
- **A regression,** found by the tester of the fix (a model). The retries of commits to a refused prefix starved all other requests, so a commit has priority only for its first 8 s.
- **Limit.** More commits that are already in progress than the bucket serves in 30 s still end in 40003.
- **Tests.** `test_wait_for_a_throttled_bucket_fails_no_commit`, `test_bucket_that_refuses_only_writes_fails_a_commit_within_a_minute` and
  `test_bucket_that_throttles_only_the_catalog_extends_no_commit` in `tests/faults/test_store_outages.py`.
