# The record of mounts failed open

- **Found by** the known and operator testers (models), and by a failure of `test_files_under_a_bare_mount_point_permit_no_export_or_query[restarted]`.
- **Symptom.** A query returned the older rows under a bare mount point, or omitted a partition, where it should have failed with 58030.

| Trigger | Cause | Fix |
|---|---|---|
| An entry was written twice | One mount was spelled with and without a final slash, the file was not truncated, and an entry that did not parse was dropped | Paths are normalized, and an entry is replaced by a rename. The damaged form is read, and any other is an error |
| One failed read of an entry | The entry was dropped from memory | The error fails the statement. So does an unreadable mount table, and an entry that cannot be written |
| Another machine id, or a restore to a new location | Both were in the name of the record | A state directory has one record, which includes those of 0.5.0 |
| The unmount removed the mount point | Only listed directories were checked | A listing includes the absent names that lead to a recorded mount, and listing one of those fails |
| A link to a file, a chain of links through the mount, or a mounted file | Only the final target of a link to a directory was checked | Each linked or mounted file is checked, and the directory of each link on the way |

- **Cost.** A coordinator whose files are on a mount needs a writable state directory. Machines with different mounts can no longer share one.
  A directory with links to files reads the mount table once for each listing.
- **Unchanged.** `/etc/fstab` may be unreadable for the account. A failed read in `mount_table.rs` only attributes an access to another mount's threads.
- **Tests.** `tests/faults/test_mount_record.py`.
