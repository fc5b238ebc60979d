# Cancelling an idle asyncpg session failed its next statement

- **Found by** the clients tester (a model).
- **Symptom.** `pg_cancel_backend` between `prepare` and the execution failed the execution with 57014.
- **Cause.** A cancellation lasted until the next `Sync`, and asyncpg ends a preparation with `Flush`.
- **Fix.** As in PostgreSQL, a cancellation is ignored if it arrives while the session waits for a client that has all its replies.
- **Tests.** `test_cancelling_an_idle_session_fails_no_later_statement` in `tests/clients/test_cancellation.py`.
