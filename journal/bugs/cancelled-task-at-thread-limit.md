# A cancelled query kept its spill files while other queries ran

**Found by** the tester of the scheduler fixes (a model), as a regression of H4's fix. Beside 14 costly joins, a cancelled `low` query
still held 220 MB of spill files after 45 s.

**Cause.** A queued task frees its operators only by starting, and a cancelled one needed a free thread too. The larger reserve let
long tasks keep the count of live tasks at its limit.

**Fix.** A cancelled task ignores that limit. It needs a CPU and ends in its first slice, so it adds at most one thread for each CPU.

**Test.** `a_cancelled_task_starts_at_the_limit_on_live_tasks` in `worker/src/scheduler/limits.rs`.
