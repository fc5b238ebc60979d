# A hung cache disk blocked a worker's start, and a slow one the release of memory

- **Found by** the record tester (a model).
- **Symptom.** A worker whose `--cache-dir` hung never registered, and logged nothing. With a cache disk of 200 kB/s, cancelled queries held 37 to 49 MB after 90 s.
- **Cause.** The node id was read on the main thread without a timeout. A task that waited for the disk's queue did not check its cancellation, and so kept its other accesses queued.
- **Fix.** After 10 s the worker starts without its saved id and its cache. A cancelled task stops waiting for an access that has not started.
- **Tests.** `test_worker_starts_although_its_cache_disk_hangs` in `tests/faults/test_slow_storage.py`, and `a_cancelled_task_does_not_wait_behind_other_accesses` in `cache/src/disk.rs`.
