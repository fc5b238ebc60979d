# Requests went to a failed Iceberg catalog after its failover

- **Found by** the lake tester (a model), by reading the code.
- **Symptom.** A query failed with 58030 although new connections reached a healthy server.
- **Cause.** The second attempt had a new session, but took its connection from the same pool.
- **Fix.** Each session has its own HTTP client, and so its own connections.
- **Cost.** After a failure or a denial, the system's certificates are read again.
- **Test.** `test_connections_to_a_failed_server_are_not_reused` in `tests/lake/test_rest_catalog.py`, which failed without the fix.
