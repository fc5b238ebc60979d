# A Delta commit that was first seen empty stayed missing

- **Found by** the record tester (a model).
- **Symptom.** With a writer that creates a commit's file and then fills it, a coordinator omitted that commit until its restart.
- **Cause.** Two statements shared one cached list of files. The first loaded it from the empty file, and the second recorded the complete file as read.
- **Fix.** The list records the size of its last commit, and is read again for a version that has a longer one.
- **Test.** `test_commit_that_another_statement_saw_empty_is_read` in `tests/lake/test_delta.py`.
