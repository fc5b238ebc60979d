# H6: healthy workers were excluded in place of one that was cut off from its peers

**Found by** the exchange tester (a model). Each retry of an aggregation of 8 s left out another healthy receiver, until the query failed. The record tester saw that the exclusion did not grow.

**Cause.** Only faults whose exclusion was still active counted towards the blame, and recurrence was keyed by the pair.

**Fix.** `scheduler/faults.rs`: every remembered report counts, and recurrence follows the blamed worker. A fault is remembered while a query
that a fault interrupted lives. The first report is still a tie, so a cut sender costs two restarts.

**Test.** `simulation/recovery.rs`: `a_cut_sender_is_left_out_however_long_an_attempt_takes_to_notice`.
