# Cut senders failed a long gather, and kept a healthy receiver excluded

- **Found by** the compound fault check, and a tester (a model).
- **Symptom.** Each cut worker cost a query that ends in a gather up to two of its 16 attempts. A healthy receiver was excluded for 16 to 22 s, where the check allows 15. The record tester (a model) found the twin: a query on 4 of 48 workers met another worker of a cut rack in each attempt, and failed after 40 s.
- **Cause.** Only the senders report, at times that differ by seconds, and one report does not show which end is cut. A receiver that two senders blamed in turn got the second exclusion, of 32 s.
- **Fix.** After a link's failure every worker dials the same five. Those that reach none which the majority reaches are excluded together, and the faults of their links are forgotten. The check allows 15 s again.
- **Cost.** Five handshakes for each worker, at most every 5.5 s while links fail, and two control messages. A fault that new connections do not show is still attributed by its reports.
- **Rejected.** Waiting for all reports of an attempt, which takes several peer timeouts.
- **Tests.** `test_cut_of_a_rack_fails_no_long_gather` in `tests/faults/test_peer_cuts.py`, which failed before the fix, `a_cut_rack_is_excluded_at_once_and_the_receiver_only_briefly` and `a_cut_rack_fails_no_narrow_query` in the simulation.
