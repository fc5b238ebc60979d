# The collector deleted files that the store had not written

- **Found by** the operator tester (a model).
- **Symptom.** A store was created where `manifests/`, `activity/` or `history/` existed, and their files were deleted within a minute.
- **Cause.** Creation did not examine the location, and the collector deleted every old key under its prefixes. So did the commit queue, and the
  search for staging files, which took `invoice#12` in the store's directory for one.
- **Fix.** No store is created where a file that no store wrote is at or under one of its names. One file is examined for each name. Listings return only the keys
  that have the exact form of the store's own (`is_store_key`), which also protects the stores that 0.5.0 created in such a place.
- **Changed tests.** Three planted files had names that the store never writes: `activity/damaged`, `manifests/old#1` and `commit_queue/0`. Only the names changed.
- **Tests.** `tests/store/test_store_location.py`.
