# A failing `CREATE TABLE AS` reported "stage panicked"

**Found by** `memory_fuzz`, seeds 521650 to 521659. It was a regression of [the frozen store's fix](frozen-store-keeps-reservation.md), and was not released.

**Symptom.** On a directory store, some statements that failed after their first row group gave XX000 instead of their own error, which might have been one to retry.

**Cause.** The Parquet encoder flushes when it is dropped. If that overflowed the part's buffer, the write waited for the store on a thread of the runtime, which panics.
The writer's cancellation would have prevented it, but came only after the drop.

**Fix.** The writer cancels itself before it drops its encoders.

**Test.** `test_a_table_writer_that_is_dropped_after_an_error_keeps_that_error` in `tests/execution/test_scratch_retry.py`.
