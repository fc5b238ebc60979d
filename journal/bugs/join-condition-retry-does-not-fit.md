# A join condition's retry needed more than the worker had

**Found by** `memory_fuzz`: seeds 302491, 303756 and 403655, on workers with the smallest cap, failed with 53200 and then succeeded alone.

**Cause.** Alone, the condition reserves its strings while it runs, beside a task that may have the whole static scratch. If that was refused, the retry
added them to the scratch of every task of the stage, also of those that never probe. Such a task could get only half of the static scratch, and none of the pool's headroom.

**Fix.** Only a task that runs a join with a condition gets the addition. It may take the whole static scratch. If the sum still exceeds what the worker can give, the task
gets that much and reserves the rest as before. A refusal of the rest is final only if no other query caused it. So a retry can use all that the first attempt could.

**Rejected.** A probe that resumes in a task with more scratch has the same sum as the old retry, so the query would also have failed alone. Waiting within the probe keeps its tables from spilling.

**Cost.** While such a task runs on a small worker, other queries may get no scratch there.

**Test.** `test_long_strings_in_a_join_condition_beside_another_query_at_the_smallest_cap` in `tests/execution/test_memory_audit.py`.
