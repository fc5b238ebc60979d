# Reads that hung below one S3 prefix delayed the planning of other tables

**Found by** the storage tester (a model), in the fix of H25. It was never released.

**Symptom.** Each query of a healthy table took 18 to 23 s, and those of the hung tables failed after up to 40 s.

**Cause.** All footer reads shared one `Fetcher`. The timeouts lowered its limit to two requests, which the hung reads held. Progress of other
tables also made the hung reads retry.

**Fix.** Each directory has its own `Fetcher`.

256 hung footer reads also held every permit of the footer cache, as in 73f8706. Each table now has four permits of its own besides those.

**Tests.** `test_hung_prefix_delays_no_other_table` and `test_hung_footer_reads_delay_no_other_table` in `tests/faults/test_storage_faults.py`.
