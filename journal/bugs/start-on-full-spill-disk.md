# A worker that started on a full spill disk failed every spilling query

- **Found by** the record tester (a model).
- **Symptom.** After one worker was restarted while its disk was full, each query that spilled failed with 53400, also once the disk was freed.
- **Cause.** The default quotas came from the free space at start-up, and a query that passes its own quota is never retried.
- **Fix.** A worker measures the disk again before it refuses, and uses the most space that it has seen. It reports its quota, and an error
  from a worker with under half of every other worker's quota is that worker's fault, so the query is retried elsewhere.
- **Failed attempt.** The worker itself dropped the query's quota while under a tenth of its disk was free. The scheduler tester (a model) showed that a
  runaway then filled every such disk and restarted its neighbours, and that a large `--input-cache-size` escaped the rule.
- **Second failed attempt.** Comparing with the median made the small workers of a mixed cluster faults, one for each attempt (the planner tester, a model).
  [A later fix](larger-workers-unavailable.md) covers several such workers.
- **Rejected.** A quarter of the disk's size as the query's quota: on an ordinary, half-used disk a runaway would fill it and restart other queries.
- **Tests.** `test_worker_that_starts_on_a_full_spill_disk_fails_no_query` and `test_runaway_fails_alone_on_nearly_full_disks` in `tests/faults/test_mounts.py`.
