# ADBC confirmed an `INSERT ... RETURNING` whose commit failed

- **Found by** the tester of the server's fixes (a model), as a regression of the fix that lets `COPY` wrap an `INSERT`. No release has it.
- **Symptom.** In autocommit mode the driver returned the rows without an error, and the table lacked them.
- **Cause.** The extended protocol commits at `Sync`, after the tag. ADBC reads one result after a `COPY`, and discards the error that follows.
- **Fix.** Such a `COPY` waits for the next message. If that is `Sync`, it commits before its trailer and `CopyDone`.
- **Test.** `test_adbc_reports_the_failed_commit_of_returned_rows` in `tests/clients/test_uploads.py`.
