# On S3, an export hid a directory

- **Found by** the clients tester (a model).
- **Symptom.** `COPY ... TO 'monthly'` succeeded beside `monthly/january.parquet`, and a table over the directory lost its rows.
- **Cause.** Only the key itself was checked. A bucket accepts both names, and readers or the server then see one.
- **Fix.** A key with objects below it, or below a non-empty object, is 58P02. This is checked again just before the commit. S3 has no
  condition on a prefix, so two such exports that commit within the same few requests can still both succeed.
- **Test.** `test_copy_is_atomic_and_never_overwrites` in `tests/session/test_catalog.py`.
