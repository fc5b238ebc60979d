# L4: the documented backup omitted `exports/`

- **Found by** the store tester (a model).
- **Symptom.** After a restore on S3, an external table over an export was empty. Restored elsewhere, it named the old store.
- **Cause.** The procedure did not list `exports/`, and the catalog holds absolute locations.
- **Fix.** The procedure lists it. Transactions and checkpoints record the store's URL, and a location under that store's `exports/` is
  moved to the present store when it is read. A relative location was rejected, since earlier releases would resolve it under `--data`.
- **Test.** `test_backup_under_load_restores_on_the_other_kind_of_store` in `tests/store/test_store_recovery.py`, which takes the names from the docs.
