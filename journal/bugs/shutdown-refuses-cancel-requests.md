# A stopping coordinator refused cancel requests

- **Found by** the clients tester (a model).
- **Symptom.** After SIGTERM, Ctrl-C failed to connect, and the cancelled write went on and committed.
- **Cause.** A cancel request needs a new connection, and the port closed at once.
- **Fix.** The port is open while a request runs. A login then gets 57P03 before its authentication, which is what makes libpq, asyncpg and JDBC try the next host, and `pg_isready` report a rejection.
- **A regression.** At first the port stayed open while any session existed. libpq with one DNS name for several coordinators, libpq before 14 and TCP load balancers then failed their logins, also behind one idle transaction.
  The port now closes at once if no request runs, and otherwise 1 to 2 s after the last. It opens again before a transaction's next request starts.
- **While a request runs, both cannot hold.** libpq's `PQconnectPoll` tries a name's next address only if `connect` fails or times out. After the handshake, 57P03 moves it to the next *host*, and anything else ends the attempt or repeats it on the same address.
  A cancel request has the same address, port and SYN as a login. A socket filter could drop the SYNs of hosts without a session, but their logins would then hang until the exit, and a load balancer is one host.
- **The older bug is worse,** so the fix stays. It let a write commit that its user had cancelled, and no client setting avoids it. A refused login changes nothing and can be repeated, a list of hosts or a check of `/readyz` avoids it, and PostgreSQL's own shutdown behaves the same. It is the known issue `another_address`.
- **Cost.** A login whose handshake coincides with a closing is reset, as in 0.5.0.
- **Tests.** `test_cancel_request_is_accepted_during_a_shutdown`, `test_new_sessions_go_to_the_next_host_during_a_shutdown` and `test_port_is_open_only_while_a_request_runs_during_a_shutdown` in `tests/clients/test_shutdown.py`. The last fails on 6c920124.
