# Compiling a long `IN` list exceeded its reservation

- **Found by** the fixer of faults (a model), under `--audit-memory`.
- **Symptom.** A list of 66,000 integers exceeded its query's allowance by 0.8 MB. No worker aborted.
- **Cause.** The literals, and then their 128-bit values, were collected in vectors that grew by doubling.
- **Fix.** The first vector has its final capacity from the start, and the second is gone.
- **Test.** `test_list_just_longer_than_a_power_of_two` in `tests/execution/test_memory_audit.py`.
