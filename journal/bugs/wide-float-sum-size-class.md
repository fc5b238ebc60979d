# Wide float sums held 6% more than they reserved

**Found by** the memory tester (a model), with `--audit-memory`.

**Cause.** A sum's limbs were counted as 288 bytes, but their size class takes 316.

**Fix.** The accumulator counts the allocation's size.

**Test.** `tests/execution/test_memory_audit.py::test_wide_float_sums`.
