# An upgrade after a rollback was refused as an old disk

- **Found by** the operator tester (a model). It was a regression of [the check for old disks](lineage-checks-turned-off.md).
- **Symptom.** An upgrade was undone by restoring its backup under the earlier release. The next upgrade exited with "has lost the committed transaction".
- **Cause.** Both such a store and a disk from before the upgrade have a `probe`, no `lineage`, and not the recorded version.
- **Fix.** An earlier release has run on the first since the record was saved. The record now has a time of the store's clock, and a store without an id counts as restored if all of these hold:

| Condition | Excludes |
|---|---|
| Its `probe` is later than the record | An old disk, or a returning mount |
| That `probe` lacks the field that this release writes | An old disk to which a running coordinator has written a probe |
| Its head is not the one that the upgrade found. 0.4.0 and 0.5.0 commit a version when they start on a backup | A copy of the old disk with new modification times |

- **Rejected.** Accepting a log that forks from the recorded one. A mount that returns over its restored backup forks too, and 0.3.0 may commit nothing.
- **Limit.** A still older store that is copied into place with its `probe` and new times counts as a restore.
- **Tests.** In `tests/store/test_restores.py`: `test_store_is_upgraded_again_after_a_rollback`, `test_second_upgrade_starts_after_a_rollback` and `test_old_disk_with_a_new_probe_is_no_rollback`.
  The first has a `probe` again. Its form at 50e79f1a, an unchanged copy on which no release had run, is the input of `test_disk_from_before_the_upgrade_is_refused`, so both cannot pass.
