# H18: the costliest member starved the others

**Found by** the sharing tester (a model). After a pass, a query of 2 s waited 63 s behind an underestimated member, and then ran again.

**Cause.** An execution's tasks were ranked by stage, the last first, and the member with the highest estimate has the last stages.

**Fix.** Each member has its own task group. Among those of one execution, the one with the least CPU time goes first, in levels that
double, and then the lowest estimate. Reversing the order alone would have let an underestimated cheap member starve the rest. The limits
on live tasks use the same rank, so that costly members cannot hold all threads.

**Test.** `tests/execution/test_sharing.py::test_costly_members_do_not_starve_a_cheap_one_after_the_pass`.
