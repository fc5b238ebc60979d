# A member's long filter held up its pass, even after its cancellation

**Found by** the sharing fixer (a model), from a suspicion. Beside a member with 400 `LIKE` terms, which was cancelled after 1 s, a sum over
900,000 rows took 45 s on a loaded machine.

**Cause.** The shared scan evaluates every infallible predicate. That time is no member's, so it causes no eviction, and the scan cannot change.

**Fix.** A pass takes at most 64 calls from a member's filter, and from each of its computed columns. The rest runs in the member's branch,
where it is measured and cancelled.

**Cost.** A member with a longer filter shares no join.

**Left.** The short predicates and the columns of a member that has ended stay in the scan.

**Test.** `tests/execution/test_sharing.py::test_runaway_members_are_evicted`, with the long infallible filter.
