# H7: workers with different `--threads` failed a query

**Found by** the exchange tester (a model). With 46 workers of 4 threads and 44 of 1, a query failed after 16 attempts, with no fault.

**Cause.** The CPU speed was multiplied by the threads, so each small worker was an outlier, and each verdict counted as an attempt.

**Fix.** The speed is that of one thread. Slowness and drains count towards no limit that fails a query, and slowness moves a query at most
three times. That also lets a query outlive a rolling restart of over 16 workers.

**Cost.** A small worker gets an equal share of hashed rows again, as in 7eb0671. It still pulls fewer splits.

**Test.** `simulation/recovery.rs`: `slow_workers_move_a_query_three_times_and_never_fail_it` and `a_rolling_restart_of_many_workers_fails_no_query`;
the test of `worker/src/control/speed_meter.rs`.
