# M1 to M3: a coordinator did not notice that a mount was missing

- **Found by** the clients and mounts testers (models).
- **Symptom.** A coordinator that started before its store was mounted created an empty store, and the mount then hid its commits (M1), even with the mount in
  `/etc/fstab` under a symbolic link (M2). A link in `--data` into an unmounted file system was a table without columns (M3). Any visible file under a bare mount
  point let exports be confirmed there, and older files there be read as the table.
- **Cause.** What a process knew of mounts ended with it. `/etc/fstab` and the absence of files were only guesses, and paths were compared before their links were resolved.
- **Fix.** A coordinator records each mount on which it finds the store, a table or an export location, in a file outside the store (`mount_record.rs`). A recorded mount
  that is missing fails the start or the statement, whatever lies under it. The record is of mounts, and not of stores, so deleting a store and starting again
  works. A backup, which has no `probe`, replaces the mount that it is restored under. Links are resolved in `/etc/fstab` and in every checked path.
- **Rejected.** A store id that coordinators or workers remember: it cannot tell a missing mount from `rm -r plimsoll-state`, and a coordinator commits views and
  users without any worker.
- **No fix is possible** for the first start on a machine, or in a container that keeps no directory, if `/etc/fstab` lacks the mount. The process then has the options, the files and
  the mount table of the first start of a new store, which must succeed before any worker exists: `tests/known_bugs/M1_first_start_before_the_mount.py`.
- **Cost.** One small file for each store and each mount but `/`. To use the local directory in place of a mount, an operator deletes that file.
- **Tests.** In `tests/faults/test_mounts.py`: `test_coordinator_that_restarts_before_its_store_is_mounted_refuses_to_start`, which has a real mount where M1's script had a rename,
  `test_coordinator_creates_no_store_under_a_configured_mount_point`, `test_link_in_data_to_a_detached_mount_is_a_storage_error` and
  `test_files_under_a_bare_mount_point_permit_no_export_or_query`.

## Gaps in that fix

The store tester (a model) found three. The first has `test_container_that_restarts_before_the_hosts_mount_refuses_to_start`, and the others
`test_partitions_mount_is_missed_after_a_restart_although_another_was_retired`.

| Symptom | Cause | Fix |
|---|---|---|
| A container created an empty store | Its bind mount of the host's bare mount point replaced the record | A mount with another root directory counts as missing if it is empty, or would get a new store |
| After a restart, a query omitted a partition that has a mount of its own | Only a table's root was recorded | So is each listed directory that is a link, or has the name of a mount point |
| Retiring one mount ended the protection of all | They shared one file | Each has its own |

The second fix checks the mount of each linked directory. The tester of the late fixes (a model) measured 0.63 to 0.68 s for a scan of 3,000 linked partitions, and 0.24 to 0.27 s with 73f8706.

A fourth was an open lead: a coordinator started on a store that 7eb0671 had left under the bare mount point. That release writes no `probe`, so its store passed for a restored backup.
A backup now replaces a recorded mount only if it has `catalog_head` or `checkpoint`, which 7eb0671 never writes. To restore a backup of 7eb0671 there, an operator deletes the record, as the
error says. The test is the case `a store of 7eb0671` of `test_coordinator_that_restarts_before_its_store_is_mounted_refuses_to_start`.

**Fixed** by `plimsoll init`: see [store-creation.md](../store-creation.md). `tests/store/test_store_creation.py` replaces the script.
