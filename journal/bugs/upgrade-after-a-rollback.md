# An upgrade after a rollback was refused as an old disk

- **Found by** the operator tester (a model). It was a regression of [the check for old disks](lineage-checks-turned-off.md).
- **Symptom.** An upgrade was undone by restoring its backup under the earlier release. The next upgrade exited with "has lost the committed transaction".
- **Cause.** Both such a store and a disk from before the upgrade have a `probe`, no `lineage`, and not the recorded version.
- **Fix.** An earlier release has run on the first since the record was saved. The record now has a time of the store's clock, and a store without an id counts as restored if all of these hold:

| Condition | Excludes |
|---|---|
| Its `probe` is later than the record | An old disk, or a returning mount |
| That `probe` lacks the field that this release writes | An old disk to which a running coordinator has written a probe |
| Its last version is later than the 129 that the record has of the upgraded log, or differs from one of them. 0.4.0 and 0.5.0 commit a version when they start on a backup | A copy of an old disk with new modification times |

- **A regression,** found by the tester of this fix (a model). The third condition at first excluded only the head that the upgrade had found, so every older copy passed. Its test is
  `test_copy_of_an_earlier_version_is_no_rollback`. A backup that was tested elsewhere still passed, so the last version must also name this location
  (`test_copy_of_a_backup_that_was_tested_elsewhere_is_no_rollback`).
- **Rejected.** The third condition alone. A mount that returns over its restored backup forks too.
- **Limit.** Two rollbacks cannot be told from such a copy, and are refused until `probe` is deleted: one to 0.3.0 that has committed nothing, and one whose log is still over 128 versions shorter than the upgraded one was.
- **Cost.** Each coordinator reads 128 versions once for each lineage id, and its record grows by 4 KB.
- **Tests.** In `tests/store/test_restores.py`: `test_store_is_upgraded_again_after_a_rollback`, `test_second_upgrade_starts_after_a_rollback` and `test_old_disk_with_a_new_probe_is_no_rollback`.
  The first has a `probe` again. Its form at 50e79f1a, an unchanged copy on which no release had run, is the input of `test_disk_from_before_the_upgrade_is_refused`, so both cannot pass.
- **Open,** found by the second tester of this fix (a model). A store that forked before the upgrade, and is copied into place with its `probe` and new times, has the bytes and times of a rollback, since 0.5.0 records no
  time in a transaction. 6c920124 refused both. The test is `test_copy_of_an_abandoned_store_is_refused` in `tests/known_bugs/test_store_issues.py`.
