# A merge reported a healthy table as corrupted

- **Found by** the known tester (a model).
- **Symptom.** After a pause of its coordinator, during which another one truncated the table, a merge logged XX001 with the advice to restore a backup.
- **Cause.** It opened its files without the table's id, so a missing file was never explained by the catalog.
- **Fix.** `open_file_subset` passes the id.
- **Tests.** `test_merge_of_removed_files_reports_no_corruption` in `tests/store/test_compaction.py`.
