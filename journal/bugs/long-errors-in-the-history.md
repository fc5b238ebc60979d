# The history kept the whole text of each error

- **Found by** the tester of the server's fixes (a model).
- **Symptom.** 300 errors that quoted a token of 900 kB took 270 MB, and made `system.queries` fail with 53200.
- **Cause.** Only a record's SQL was truncated. Recording syntax errors made that easier to meet.
- **Fix.** The message is cut at 8 KiB, as it is for the client.
- **Test.** `test_long_error_is_truncated` in `tests/store/test_delivery_history.py`. It fails on 32040ee.
