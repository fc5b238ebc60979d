# A damaged copy of a saved result gave a wrong answer

- **Found by** the record tester (a model).
- **Symptom.** One flipped bit in the temporary Parquet copy that a query of `query_result(...)` reads changed its sum.
- **Cause.** The copy, like that of a large system table, had no checksums.
- **Fix.** The copy has a directory of its own with block checksums, and is read as a managed table is. It costs one more write and read.
- **Test.** `test_damaged_copy_of_a_result_fails_its_reader` in `tests/store/test_saved_results.py`.
