# A shared join was quadratic in a hot key that every member excludes

- **Found by** `sharing_fuzz`, seed 54. 73f8706 has the bug too, also without `force_group_size`.
- **Symptom.** Two joins of 30 million rows took 3 s each alone, and 33 to 35 s together. Their answers were right.
- **Cause.** Some members filter the key's rows out of the left input, and the others out of the right. The union of each input has them, so the join enumerated all their pairs.
  The members were separated only at the group's overrun, which needed 30 CPU seconds for each thread of the cluster.
- **Fix.** Each run of over 16 rows has a binary tree of the members that accept its rows, and a probe row visits only the subtrees with one of its own members. The two joins now take 3.5 s together.
  Sorting a run by mask was rejected: with many independent predicates, nearly every row has a mask of its own.
- **No mask shows** that a member excludes the key through another join, which the pass defers. So a shared join also fails once its pairs on a worker far exceed its input rows, and its members run alone.
  That replaces the separation at an overrun.
- **What remains.** The key's rows are still shuffled and stored. If they exceed memory on both sides, each stripe reads the other side's again.
- **Test.** `tests/execution/test_shared_joins.py`.
