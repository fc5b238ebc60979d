# `CREATE TABLE AS` held up to twice its reservation

**Found by** `memory_fuzz`, once it wrote tables: seeds 300293, 300370, 300549 and 302420, among others.

**Symptom.** With about 200 columns, `--audit-memory` reported up to 7 MB of unreserved memory. Seed 302420 also aborted its worker, while the audit
resolved the symbols of its backtrace in the full heap.

**Cause.** The Parquet encoder counted the capacity of each buffered array. The heap rounds an array of just over 2 KiB up to 4 KiB, and a wide batch has only such arrays.

**Fix.** The encoder uses the sort's measure, now `Batch::measure_heap_bytes`, which includes the rounding. The audit prints its report before the backtrace.

**Cost.** Wide tables have smaller row groups.

**Test.** `test_table_is_written_within_its_reservations[arrays_of_half_a_page-0]` in `tests/store/test_created_tables.py`.
