# The query of a client that was cut off during delivery stayed `running`

- **Found by** the clients tester (a model).
- **Symptom.** The query, its session and its result stayed until TCP gave up, which takes about 15 minutes by default.
- **Cause.** TCP sends no keepalive while data is unacknowledged.
- **Fix.** A connection that waits reads `TCP_INFO` every 2 s. It ends once nothing was acknowledged for 30 s and three retransmissions or window probes
  are unanswered. Probes can be two minutes apart, so a client that had long stopped reading before the cut is noticed later.
- **Rejected.** `TCP_USER_TIMEOUT`, which also ends the connection of a live client that stops reading.
- **Test.** `tests/clients/test_cut_off_client.py`.
