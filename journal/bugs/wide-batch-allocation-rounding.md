# Wide batches exceeded their task's scratch

**Found by** `memory_fuzz`, seed 500232: 260 kB of unreserved memory, with 226 integer columns.

**Cause.** A batch's limit counts its values. The heap rounds each array of 2.3 KiB up to 4 KiB, in the batches of the scan, the projection and the aggregation.
[The table writer](table-writer-allocation-rounding.md) had the same mistake.

**Fix.** Each operator's scratch includes that rounding for its output and for the next operator's copy: 8 KiB a column, and at most 1 MiB.

**Cost.** A long pipeline of wide rows runs in more steps. Not measured.

**Test.** `test_batches_whose_arrays_just_exceed_half_a_page` in `tests/execution/test_memory_audit.py`.
