# H5: after a crash, a query was neither restarted nor failed within 60 s

**Found by** the record tester (a model). 75 s after one `kill -9`, a query still waited "to share a pass".

**Cause.** A restart waited like any request: behind a more urgent compatible pass, and for its estimated memory. The timeout of 7eb0671 had been deleted.

**Fix.** Workers grant a restart first, and for its minimum alone; they may then suspend its scans, as before the fault. After 15 s it no longer
waits for a pass or is stopped for one. After 40 s it fails. The waits are counted in ticks, so a coordinator's pause does not count.
After a storage error a restart still lets others go first, for those 15 s.

**Cost.** A restart may spill more. If its minimum does not fit for 40 s, the query now fails instead of waiting.

**Test.** `simulation/recovery.rs`, and `World::check_restarts` at every step of every simulation. On the old logic,
`one_fault_of_one_worker_fails_no_long_query_and_each_restarts_in_time` found H5 with seeds 15 and 50, and H6 with 20 and 35.

## The retry lost its memory

**Found by** the scheduler tester (a model). After one crash, the members of a shared pass failed at the 40 s timeout.

**Cause.** A group's placement was released with its last member, so queued queries took the room while the members were planned again. A retry's
minimum can also be larger than the failed one's, or be on other workers, and no running query was ever stopped for it.

**Fix.** The coordinator retains an interrupted group's slots until its members are planned. After 15 s a restart preempts the executions that do not
fit beside it (`worker/src/control/preemption.rs`). Only planning, or a lack of workers, now reaches the 40 s.

**Cost.** A preempted query loses its work and waits without a bound, like any queued one. If the survivors cannot hold all interrupted queries, each
starts, but some are preempted at once by the next: no schedule lets all run.

**Tests.** `tests/faults/test_restarts.py`, and in `simulation/recovery.rs` the tests of an interrupted group's slots, of preemption, and of workers that cannot hold all.
