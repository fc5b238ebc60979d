# Evicted members delayed the pass that they had left

- **Found by** the regressions tester (a model).
- **Symptom.** Three costly members held up an ordinary one for 37 to 45 s, against 22 s without the partition cache.
- **Cause.** They were evicted in time. But their CPU time had demoted the group to a long query with a late deadline, while each rerun had the low estimate of a plan over the cache, and so went first.
- **Fix.** A group's overrun counts from its last eviction, and the evicted member takes at least the group's class and duration.
- **Cost.** The pass's own CPU time before an eviction is not counted either.
- **Tests.** `test_evicted_members_do_not_delay_their_pass` in `tests/execution/test_sharing.py`.
