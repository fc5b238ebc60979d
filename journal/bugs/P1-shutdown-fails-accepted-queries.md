# P1: a graceful restart failed accepted queries

- **Found by** the clients and store testers (models).
- **Symptom.** Flight SQL's `DoGet` found the port closed, and psycopg's `COMMIT` or pandas' `ROLLBACK` found the session closed.
- **Cause.** A session in a transaction counted as idle, and the Flight SQL listener closed at once.
- **Fix.** A shutdown waits for open transactions. Flight SQL refuses new statements, and serves tickets until 3 s after its last request.
- **Cost.** A session that is idle in a transaction delays a shutdown by all of `--shutdown-timeout`.
- **Test.** `test_shutdown_lets_clients_complete_their_accepted_queries` in `tests/clients/test_cancellation.py`.
