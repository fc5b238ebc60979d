# A short query waited up to 32 s for scratch

**Found by** `memory_fuzz`, seeds 400390 to 400399, with 16 threads and the smallest cap. Two replays gave 8 to 10 s.

**Cause.** Tasks could borrow half of the pool as scratch, and the other half was meant as the reserve. But minimums may take that half. A shared pass had a minimum of 16.7 MB,
and its tasks held 15.7 MB of the 34 MB pool while they waited for the disk. Neither can be revoked.

**Fix.** Tasks borrow at most half of the scratch that fits beside the minimums. The slowest short query of those seeds took 0.2 s.

**Cost.** Beside large minimums, fewer tasks run at once.

**Test.** `a_large_minimum_and_borrowed_scratch_leave_room_for_a_short_query` in `crates/worker/src/scheduler/limits.rs`.
