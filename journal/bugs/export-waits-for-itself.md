# A wide Parquet export waited for memory that it held itself

**Found by** the storage tester (a model), in the fix of H2 and H15. It was never released.

**Symptom.** An export of 1,500 columns and 21,000 rows never began to write on an idle coordinator with a budget of 640 MiB. Other exports queued behind it.

**Cause.** Its estimate was limited to the pool's largest reservation, which needs an empty pool. Its own statement had a reservation there.

**Fix.** The first reservation is at most three quarters of that, and grows if the encoder needs more.

**Test.** `test_export_whose_estimate_exceeds_the_pool_does_not_wait_for_its_own_statement` in `tests/clients/test_coordinator_memory.py`.
