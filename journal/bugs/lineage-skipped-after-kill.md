# A backup whose first start was killed never started its own lineage

- **Found by** reading the code, and then reproduced.
- **Symptom.** The restored store lacked the empty version that separates it from its original's later versions (L5).
- **Cause.** The commit read the store's time by writing `probe`, which marks a backup as used.
- **Fix.** That commit reads the time by rewriting `catalog_head`.
- **Test.** `test_backup_starts_its_own_lineage_although_its_first_start_was_killed` in `tests/store/test_store_recovery.py`.
