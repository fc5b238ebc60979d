# A path stayed unreadable after its hung mount had been detached

**Found by** the storage tester (a model), in the fix of `hung-mount-stops-coordinator.md`. It was never released.

**Symptom.** After `umount -l`, with healthy storage at the same path, every table there failed with 58030 until the coordinator restarted.

**Cause.** A path got no new thread while an abandoned access to it was in progress, and an access to a detached mount never ends.

**Fix.** A path gets one further thread for each state of the mount table. An expiry was rejected: a short one leaks threads during a long hang, and a
long one delays the recovery.

A symbolic link that was pointed away from a mount that still hung stayed blocked in the same way. The state therefore includes the targets of the
path's links, which are read one component at a time, on such threads too.

**Test.** The end of `test_hung_mount_fails_only_its_own_tables` in `tests/faults/test_storage_faults.py`.
