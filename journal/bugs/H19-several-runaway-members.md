# H19: several runaway members were never evicted

**Found by** the sharing tester (a model). With three costly members, an ordinary one took 32 s and a second attempt.

**Cause.** A member was evicted only if it had used over half of the execution's CPU time.

**Fix.** The limit applies to all members' branches together, and the costliest is evicted whenever they exceed it. A limit for each
branch alone would delay the pass by that limit for every runaway. The first version evicted ordinary members on a loaded machine,
because it counted the time for which a task held a CPU. The scheduler now charges a slice's real CPU time to the branch in which it ends,
which also counts an expression that has not yet returned.

**Cost.** A group whose members' own steps together take over twice its whole estimate loses some members, where it used to go on.

**Test.** `tests/execution/test_sharing.py::test_runaway_members_are_evicted`, whose runaway again repeats its text 20,000 times.
