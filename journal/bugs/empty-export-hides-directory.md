# On MinIO, an empty export hid the later ones below its name

- **Found by** the clients tester (a model).
- **Symptom.** After a CSV export of no rows to `day`, one to `day/a.parquet` was confirmed, and a table over `day` had no rows.
- **Cause.** Every empty object counted as the marker of a directory, but MinIO lists nothing below an object.
- **Fix.** It counts as one only if the server lists objects below it.
- **Cost.** An export below the marker of an empty directory is refused with 58P02, unless the marker's name ends in a slash.
- **Test.** `test_empty_export_hides_no_later_one` in `tests/store/test_catalog.py`.
