# H24: dials to lost workers blocked those to healthy ones

**Found by** the exchange tester (a model). With 95 of 200 workers paused, a retry of 1.5 s took 111 s.

**Cause.** A worker dials 8 peers at a time, and the dials of the failed attempt stayed in that queue, each for a whole timeout.

**Fix.** Each tick ends the queued dials that no open outbox can use. The retry waits for at most the 8 in progress.

**Test.** `exchange/src/endpoint/tests.rs`: `a_queued_dial_ends_with_its_last_outbox`.
