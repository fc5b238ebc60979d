# A worker that started on a full spill disk failed every spilling query

- **Found by** the record tester (a model).
- **Symptom.** After one worker was restarted while its disk was full, each query that spilled failed with 53400, also once the disk was freed.
- **Cause.** The default quotas came from the free space at start-up, and a query that passes its own quota is never retried.
- **Fix.** A worker measures the disk again before it refuses, and uses the most space that it has seen. While that is under a tenth of the disk, only
  the worker's quota applies, whose error is the worker's fault and is retried elsewhere.
- **Rejected.** A quarter of the disk's size as the query's quota: on an ordinary, half-used disk a runaway would fill it and restart other queries.
- **Test.** `test_worker_that_starts_on_a_full_spill_disk_fails_no_query` in `tests/test_mounts.py`.
