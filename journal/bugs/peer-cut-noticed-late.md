# A cut between workers was noticed only when they had rows for each other

- **Found by** the faults tester (a model).
- **Symptom.** During a scan of 90 s that ends in a gather, a cut neither restarted nor failed the query within 60 s.
- **Cause.** A connection had a timeout only while its peer owed a reply, and a producer saw its outbox's failure only at its next push.
- **Fix.** Once in each peer timeout, an open outbox pings its silent destinations. The worker reports a failed outbox with its periodic progress.
- **Cost.** A cut that outlasts the peer timeout now restarts a query although it might have ended before the rows were sent. An idle pair of workers in a long query exchanges a ping every 20 s.
- **Regression.** A tester (a model) found that the quicker attempts made a cut of 6 of 24 workers fail a long gather by the rule for a failed network, after 40 s. A failed probe no longer triggers that rule.
- **Tests.** `test_peer_cut_is_noticed_during_a_scan` in `tests/faults/test_peer_cuts.py`, and `failed_probes_of_links_do_not_count_as_a_failed_network` in the simulation.
