# A direct table's directory outlived its reservation

**Found by** `memory_fuzz`, seed 513301, in about one of four runs: up to 6 MB of unreserved memory in a partial aggregation.

**Cause.** The table's fields were dropped in the wrong order, so the pool had the memory back while the directory was still being freed.

**Fix.** The shards are dropped first. No other struct that holds a reservation has that order.

**Test.** `test_direct_tables_are_freed_before_their_reservation` in `tests/execution/test_memory_audit.py`.
