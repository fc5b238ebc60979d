# A disk from before the store's first commit was accepted

- **Found by** the operator tester (a model).
- **Symptom.** A coordinator with a kept state directory started on such a disk with an empty catalog. After one commit there, it refused the right disk.
- **Cause.** A store without a head and a checkpoint counted as one that an operator had cut back, so it got a new lineage id. A store without a commit has neither.
- **Fix.** A store that has a `probe`, the recorded id and no first version keeps its id, so the recorded version is required.
- **Cost.** An operator who deletes the whole catalog must also delete `probe`, as the error says.
- **Test.** `test_disk_from_before_the_first_commit_is_refused` in `tests/store/test_old_disks.py`, which failed without the fix.
- **A twin,** from the tester of the fix (a model). Such a disk of 0.5.0 has no `lineage`. It now keeps the record if it has a `probe`: `empty_disk` in `tests/store/test_store_lineage.py`, which failed without that.
  The fix refuses a coordinator after the restore of an empty snapshot, if a new one starts first (`restored_empty`). That refusal is milder than the loss, so the fix stays.
