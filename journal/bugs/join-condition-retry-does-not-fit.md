# Open: a join condition's retry can need more than the worker has

**Found by** `memory_fuzz`: seeds 302491 and 303756, on workers with the smallest cap, failed with 53200 and then succeeded alone.

**Cause.** Alone, the condition reserves its strings while it runs. If that is refused, the retry adds them to the scratch of each task of the stage. Scratch cannot
use the pool's headroom, and adds to the most that the task's other operators may need, so it can exceed a pool in which the reservation fits.

**Not fixed.** Retrying with the reservation again could be refused without end. The fix is a probe that can resume in a task with more scratch.

**Test.** `test_long_strings_in_a_join_condition_beside_another_query_at_the_smallest_cap` in `tests/test_memory_audit.py`, expected to fail.
