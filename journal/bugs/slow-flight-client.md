# A Flight SQL client on a slow link was disconnected

- **Found by** the clients tester (a model).
- **Symptom.** pyarrow, reading steadily at 200 kB/s or less through a TCP proxy, lost its connection after 45 to 75 s, at each repetition.
- **Cause.** The HTTP/2 keepalive's `PING` waited behind the rows in the socket buffers, and timed out after 20 s.
- **Fix.** Flight SQL detects a lost client as the PostgreSQL port does, by TCP's keepalive and its unacknowledged data.
- **Test.** The `flight` case in `tests/clients/test_cut_off_client.py`. It fails on 3497725.
