# A stopping coordinator failed statements that had succeeded

- **Found by** the clients tester (a model).
- **Symptom.** asyncpg's pool and psycopg's pipeline raised an error for an `INSERT` that had committed. libpq lost a wide row over TLS.
- **Cause.** The session closed as soon as it was idle. A pool then sends its reset, and a pipeline another `Sync`, within the user's call. libpq discards a large message if the same read meets the end of TLS.
- **Fix.** An idle session stays until 2 s after the client has acknowledged its last reply. It serves only cleanup, so that a busy client cannot start a statement that the timeout would interrupt, and a health check still fails. It closes at once after a reset.
- **Cost.** A shutdown can take 2 s longer. A pool that sends no reset and watches its idle sockets, as pgbouncer does, sees the closing 2 s later. A statement that it sends meanwhile gets 57P01 without running.
- **Tests.** `tests/clients/test_shutdown.py`.
- **A first attempt** closed the socket right after the reset. `pool.close()` then met a TCP reset in about one run of ten. The session now ends only its output, and reads until the client closes, for at most 2 s.
