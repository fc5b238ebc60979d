# An unmounted file system lost exports, and gave tables no rows

- **Found by** the clients tester (a model).
- **Symptom.** `COPY` confirmed a file on the local disk under the mount point. A table with declared columns at a mount point returned 0 rows.
- **Cause.** Nothing told a bare mount point from an ordinary empty directory.
- **Fix.** A process records the mount points of `/etc/fstab`, and those that it sees at start-up and whenever it opens a table or starts an export. One
  that is empty and unmounted fails an export below it, a table's open, and a listing that reaches it (`crates/storage/src/mounts.rs`).
- **Left open** until [M1's fix](M1-store-created-under-mount-point.md). A mount point that had files of its own counted as a local directory.
- **Second fix.** The mounts tester (a model) showed that a write which raced with the unmount left directories there, which then passed for the operator's
  consent. Only a visible file counts now, an export checks again once its staging file exists, and a new store ignores the names that a store uses.
  The final tester (a model) found that ignoring its whole directory could not cover a store at the mount point itself.
- **Test.** `test_export_to_a_detached_mount_fails` and `test_table_at_or_above_a_detached_mount_fails` in `tests/faults/test_mounts.py`.
