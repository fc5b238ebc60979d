# Queued splits took a coordinator to gigabytes

- **Found by** the memory tester (a model).
- **Symptom.** Each scan of a table with deletion vectors or hundreds of columns held 300 to 600 MB.
- **Cause.** Up to 4,096 unassigned splits were limited only by their count. Each scan also kept the footers and deleted positions of its next 128 files.
- **Fix.** All scans share 1/25 of the budget for splits, and each may always list one small batch, so none waits for another. They share 64 MiB for metadata that is read ahead; beyond that it is left to the caches.
- **Cost.** The share of saved results' parts falls from 192 to 160 MiB. While the splits' share is full, more splits go to a worker that has not cached them.
- **Test.** `tests/lake/test_queued_splits.py`, and `scans_share_their_memory_and_none_waits_for_another` in `crates/coordinator/src/scheduler/splits.rs`.
