# H12: a hung directory hung `COPY` and `query_result`

- **Found by** the record tester (a model).
- **Symptom.** The statements waited for as long as the file system was frozen, past `statement_timeout`.
- **Cause.** `FileUpload` had no timeouts of its own, waited for its abort, and created its file on a thread of the runtime.
- **Fix.** Each request has a timeout, the file is created on a blocking thread, and dropping the upload discards it in the background.
  The last chunk is sent apart from the commit, so that it can be cancelled too.
- **Test.** `test_export_to_a_hung_file_system_ends` in `tests/store/test_full_store.py`.
