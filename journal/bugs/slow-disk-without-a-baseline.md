# A slow spill disk was not noticed if no other worker had a measured speed

**Found by** the scheduler's developer (a model), while checking W1. With a disk that was frozen for 1 or 4 s at a time, two queries were still in their first attempt after 70 s.

**Cause.** The median was the slow disk's own rate: either one worker spilled, or it delayed the others so much that they never had 50 ms of accesses.

**Fix.** The only known rate is compared with a nominal 16 MiB/s. Both queries then restarted after 6 s.

**Cost.** If all disks are that slow, a query can be moved needlessly, up to three times.

**Test.** `scheduler/speed.rs`: `a_slow_disk_is_an_outlier_although_no_other_worker_spills`.
