# Filters on a table with a log divided a shared pass

- **Symptom.** Queries whose filters skip different files of a Delta or Iceberg table did not all share one pass.
- **Cause.** Each scan's list omitted the files that the log's statistics exclude, so it counted as another snapshot, of which a pass takes six.
- **Fix.** Scans are compared by whole groups of files (78b2d630).
- **Test.** `test_filters_that_skip_different_files_of_a_delta_table_share_one_pass` in `tests/execution/test_sharing.py`.
