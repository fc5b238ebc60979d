# A coordinator confirmed writes under the mount point of its unmounted store

- **Found by** the clients tester (a model).
- **Symptom.** While the store's file system was unmounted, `COPY`, `CREATE VIEW` and `CREATE USER` were confirmed. After the remount they were gone.
- **Cause.** A write creates its missing directories, and a missing catalog version looks like the end of the log. Only workers checked for `format`.
- **Fix.** Once a coordinator has initialized a directory store, it checks for `format` before and after each request and each listing. One check would
  not do: a remount between a read and a later check would leave a false "absent". A coordinator also creates no store under a detached mount point
  that `/etc/fstab` configures.
- **Later.** An unmount and a remount within one request [passed the checks](remount-within-a-request.md). Other bare mount points at a start are [M1](M1-store-created-under-mount-point.md).
- **Test.** `test_detached_store_confirms_nothing_and_recovers` and `test_coordinator_creates_no_store_under_a_configured_mount_point` in `tests/faults/test_mounts.py`.
