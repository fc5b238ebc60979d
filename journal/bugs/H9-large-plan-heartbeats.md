# H9: a large plan made healthy workers unresponsive

**Found by** the design review (a model). A plan that took over 2.5 s to arrive restarted all queries, again and again, until they failed.

**Cause.** Heartbeats queue behind the plan, and only their answers counted as a sign of life.

**Fix.** Messages travel in frames of 8 KiB. A worker that receives input but no heartbeat for a tick says so, which restarts its timeout, as does a
frame of a long message from it. When most workers stop being silent, the rest get a new timeout.

**Test.** `tests/faults/test_control_link.py::test_plan_that_takes_longer_than_the_lease_to_arrive_is_no_fault`.
