# A restored file of a Delta or Iceberg table failed a later query

- **Found by** the store tester (a model) as a lead, and reproduced by the store's fixer (a model).
- **Symptom.** A file was lost and restored. A query of another partition, whose own file was vacuumed meanwhile, failed with XX001 and named the restored file.
- **Cause.** The entry in `missing_files` ended only at the file's next read, and a retry failed if its version listed any entry.
- **Fix.** The retry reads such a file's metadata again, and fails only if it is still missing.
- **Test.** `test_restored_file_fails_no_query_whose_other_files_are_vacuumed` in `tests/lake/test_versions.py`, which failed without the fix.
