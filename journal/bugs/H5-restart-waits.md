# H5: after a crash, a query was neither restarted nor failed within 60 s

**Found by** the record tester (a model). 75 s after one `kill -9`, a query still waited "to share a pass".

**Cause.** A restart waited like any request: behind a more urgent compatible pass, and for its estimated memory. The timeout of 7eb0671 had been deleted.

**Fix.** Workers grant a restart first, and for its minimum alone; they may then suspend its scans, as before the fault. After 15 s it no longer
waits for a pass or is stopped for one. After 40 s it fails. The waits are counted in ticks, so a coordinator's pause does not count.
After a storage error a restart still lets others go first, for those 15 s.

**Cost.** A restart may spill more. If its minimum does not fit for 40 s, the query now fails instead of waiting.

**Test.** `simulation/recovery.rs`, and `World::check_restarts` at every step of every simulation. On the old logic,
`one_fault_of_one_worker_fails_no_long_query_and_each_restarts_in_time` found H5 with seeds 15 and 50, and H6 with 20 and 35.

**Still open**, found by the scheduler tester (a model): `tests/known_bugs/H5_group_loses_slot_at_restart.py`. A single query keeps its failed placement until it
requests the next. A group's is released when its last member leaves (`leave_group`), so queued queries take the room while the members are planned
again, and the members fail after 40 s. Keeping that placement would not be enough: a retry's minimum can be larger than the failed one's, or be on other
workers, and no running query is ever stopped for it. No fix has been tried.
