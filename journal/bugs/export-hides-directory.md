# On S3, an export hid a directory

- **Found by** the clients tester (a model).
- **Symptom.** `COPY ... TO 'monthly'` succeeded beside `monthly/january.parquet`, and a table over the directory lost its rows.
- **Cause.** Only the key itself was checked. A bucket accepts both names, and readers or the server then see one.
- **Fix.** A key with objects below it, or below a non-empty object, is 58P02. This is checked again just before the commit. S3 has no
  condition on a prefix, so two such exports that committed at once still both succeeded. Each now writes an intent to the store before that check, and
  reads the others. Checking after the commit was rejected: the file would appear and vanish, and a server may hide the other object.
- **Cost.** Three more requests to the store for an export to S3. A coordinator that is killed in its commit blocks conflicting names for `--result-retention`.
- **Test.** `test_copy_is_atomic_and_never_overwrites` in `tests/store/test_catalog.py`, and
  `test_export_does_not_hide_one_that_is_committing` in `tests/store/test_export_intents.py`.
