# A running coordinator forked a catalog that was being restored

- **Found by** the clients tester (a model).
- **Symptom.** During a pause in the copy, its collector ended a pending table under the next version's number, and later deleted its files.
- **Cause.** As in L2, and a collector committed although there was nothing to delete.
- **Fix.** A copied `catalog_head` stops commits until the log is complete. Without one, a pending table with no files lasts an hour.
- **Test.** `test_running_coordinator_does_not_fork_a_catalog_that_is_being_restored` in `tests/store/test_store_recovery.py`.
