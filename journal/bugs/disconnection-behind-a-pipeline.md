# A disconnection behind a large pipeline stopped nothing

- **Found by** the clients tester (a model).
- **Symptom.** A statement kept running after its client had closed the connection, if over 4 MiB of requests waited behind it.
- **Cause.** The coordinator noticed a disconnection only by reading, and stopped reading once its buffer was full.
- **Fix.** It then checks the socket's TCP state every 2 s. A close that is itself queued behind unsent requests shows only once the client's kernel gives the connection up.
- **Test.** `test_disconnection_is_noticed_behind_a_large_pipeline` in `tests/clients/test_cancellation.py`. It fails on 3497725.
