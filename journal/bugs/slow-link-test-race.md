# The test of a slow incoming link failed about once in 90 runs

- **Found by** CI, which refused c218ada8 for it. It recurred in 1 of 90 runs at loads of 20 to 85.
- **Symptom.** `test_slow_link_excludes_no_other_worker[incoming]` timed out waiting for an exclusion.
- **Cause: the test.** Its rate limit drops packets. In about one run of eight, one connection's retransmissions outlast the peer timeout of 2.6 s, and the join restarts, as
  documented. If that comes before the third slow sample, the retry can finish without the slow worker. Nothing then used the link for the rest of the 60 s, so nothing could measure it.
- **Fix.** The test starts another join whenever one has finished. The fault, the assertion and the 60 s are the same, and a failed join now fails the test.
- **Check.** With the workers' packets dropped for the first 7 s, which forces that order, the old test fails and the new one passes.
- **Not changed in the product.** One silent connection beside working ones is also how a cut between two workers looks.
