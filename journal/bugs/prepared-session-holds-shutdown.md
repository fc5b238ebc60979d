# An idle asyncpg session held a shutdown until its timeout

- **Found by** the clients tester (a model).
- **Symptom.** After `prepare()`, the coordinator did not exit for all of `--shutdown-timeout`.
- **Cause.** asyncpg ends a preparation with `Flush`, and a session counted as idle only after a `Sync`.
- **Fix.** A flushed session that has run no statement and has no portal is closed 2 s after its last reply. An execution within that time still runs.
- **Cost.** None.
- **Test.** `test_session_that_has_only_prepared_a_statement_does_not_hold_a_shutdown` in `tests/clients/test_shutdown.py`. It fails on 6c920124.
