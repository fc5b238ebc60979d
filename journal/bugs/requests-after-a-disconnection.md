# Requests ran after a disconnection had cancelled the one before them

- **Found by** the clients tester (a model), who saw it once.
- **Symptom.** A client sent `CREATE TABLE ... AS` and then a `DROP` of the old table, and disconnected. The first was cancelled, and the second ran.
- **Cause.** The message loop went on with its buffer, and cancelled each further statement only once that had to wait.
- **Fix.** It ends after the request in which the disconnection was noticed.
- **Test.** `test_disconnection_discards_the_buffered_requests` in `tests/clients/test_cancellation.py`. On 32040ee it fails because the `DROP` starts; there it was then cancelled too.
