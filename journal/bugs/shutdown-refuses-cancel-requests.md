# A stopping coordinator refused cancel requests

- **Found by** the clients tester (a model).
- **Symptom.** After SIGTERM, Ctrl-C failed to connect, and the cancelled write went on and committed.
- **Cause.** A cancel request needs a new connection, and the port closed at once.
- **Fix.** The port stays open while a session exists. A login gets 57P03 before its authentication, which is what makes libpq, asyncpg and JDBC try the next host, and `pg_isready` report a rejection.
- **Cost.** A check that only connects now passes during the drain. A driver that tries its next host only after a refused connection, such as libpq before 14, fails its login then. So does libpq with one DNS name for several coordinators, since after 57P03 it skips that name's other addresses. A server cannot tell a cancel request from a login before it accepts.
- **Tests.** `test_cancel_request_is_accepted_during_a_shutdown` and `test_new_sessions_go_to_the_next_host_during_a_shutdown` in `tests/clients/test_shutdown.py`.
