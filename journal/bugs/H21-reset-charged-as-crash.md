# H21: a reset connection or a coordinator's pause was charged as a crash

**Found by** the exchange tester (a model). Four resets of one control connection failed a query, and excluded nobody. The record tester showed the same for four pauses of the coordinator.

**Cause.** Any closed connection was a crash, and faults were keyed by connection.

**Fix.** The charge is taken back when the same worker registers again. Faults and weights are keyed by worker. A worker reports whether its
connection was reset or its lease expired, and is left out after a reset that interrupted a query.

**Left.** A reset that follows three real charges ends the query before the worker is back.

**Test.** `simulation/recovery.rs`: `a_worker_whose_connection_is_reset_is_left_out` and `neither_resets_nor_pauses_of_the_coordinator_count_as_crashes`.
