# Open: a shared join is quadratic in a hot key that every member excludes

- **Found by** `sharing_fuzz`, seed 54, which takes 47 to 57 CPU seconds against a timeout of 120 s. 73f8706 has the bug too, also without `force_group_size`.
- **Symptom.** Six joins of two tables of 6 million rows, a tenth of them with one key, took 3 s with `sharing = off`. With `priority = low` they were merged, and took 63 s on 2 workers.
  Their answers were right.
- **Cause.** Some members filter the key's rows out of the left input, and the others out of the right. The union of each input has them, so the join enumerates all their pairs.
  The members are separated only at the group's overrun, which needs 30 CPU seconds for each thread of the cluster, however few threads hold that key.
- **Not fixed,** and no fix was attempted. The matcher would have to skip a run whose rows share no member with the probe row, but it knows nothing of members.
  A lower threshold for the overrun would also separate ordinary groups.
- **Test.** `test_shared_join_skips_a_hot_key_that_members_exclude_on_opposite_sides` in `tests/known_bugs/test_sharing_issues.py`, expected to fail.
