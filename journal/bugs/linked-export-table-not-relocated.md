# A table over `exports/` did not follow a store that had two names

- **Found by** the clients tester (a model).
- **Symptom.** After a restore elsewhere, the table gave 42501 if its location and `--store` differed by a symbolic link.
- **Cause.** [Relocation](L4-backup-omits-exports.md) compares the text of URLs, because the old store may no longer exist.
- **Fix.** `CREATE EXTERNAL TABLE` records such a location under the store's own URL.
- **Test.** `test_table_over_exports_follows_a_store_that_has_two_names` in `tests/store/test_store_boundary.py`.
