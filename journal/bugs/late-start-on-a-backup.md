# A coordinator that started late on a backup removed a confirmed version

- **Found by** reading the code, and then reproduced.
- **Symptom.** Two coordinators started on a backup with a version after a gap. The slower one renamed the version that the faster one had since committed
  under that number.
- **Cause.** The number was freed and reused, and only a delay of 1 s ordered the two.
- **Fix.** No number is freed. Discarded versions are overwritten by empty transactions that follow from their parents alone, so a late coordinator
  writes the same bytes. The delay is gone.
- **Test.** `test_late_start_on_a_backup_discards_no_new_version` in `tests/store/test_store_recovery.py`.
