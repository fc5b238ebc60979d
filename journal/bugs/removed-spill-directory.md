# A removed spill directory was not created again

- **Found by** the operator tester (a model).
- **Symptom.** After `--spill-dir` was removed, or hidden by a late mount, spilling failed with 58030 until the worker restarted. So did the staging of parts for S3.
- **Cause.** The directory was created only at the start.
- **Fix.** An access that does not find it creates it, unless it would be in memory.
- **Cost.** After an unmount, a worker spills to the disk under the mount point, as it would after a restart. Two tests that removed the directory to make a disk fail now replace it with a file.
- **Left.** A removed cache directory turns the cache off until the restart, since the lock on its node id is gone too.
- **Tests.** `test_removed_spill_directory_is_created_again` in `tests/faults/test_storage_faults.py`.
