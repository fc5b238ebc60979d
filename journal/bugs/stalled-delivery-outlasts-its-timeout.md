# A delivery whose client did not read outlasted its timeout

- **Found by** the tester of the web page (a model).
- **Symptom.** Its elapsed time kept growing after `statement_timeout` or `CANCEL QUERY`, and the history saved that time.
- **Cause.** Only the task that writes to the socket ended the query, and it was blocked.
- **Fix.** The task that forwards cancellations ends the query. The client gets the error when it reads again, and its session continues.
- **Tests.** `test_stalled_delivery_ends_at_its_statement_timeout` in `tests/clients/test_cancellation.py`.
