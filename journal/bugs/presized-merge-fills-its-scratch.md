# A wide aggregation failed with "groups with equal hashes"

**Found by** `test_random_plans[6]`, now and then on loaded cores: a shared pass failed with 53200 after 9 repartitionings.

**Cause.** A merge allocates at least 512 slots in advance, in its scratch. With over 100 aggregates they took most of it. A later state with a NULL or a larger sum widens the slots,
which copies the table. If that reservation was refused, two states of one group were repartitioned, and met the same refusal at each level.

**Fix.** From the second repartitioning on, a merge allocates only the slots that it needs.

**Cost.** Those merges grow by doubling. Not measured.

**Test.** `test_many_states_of_one_group_merge_without_a_reservation` in `tests/execution/test_scratch_retry.py`.
