# P8: some saved results were not usable as tables

- **Found by** the testers of the request record and of the store (models).
- **Symptom.** 0A000 for a large result with an `interval` or untyped NULL column, and 42702 for the columns `a, a, a_2`.
- **Cause.** A large result is copied to Parquet, which lacks those types. A suffixed name was not checked.
- **Fix.** The copy holds those columns as text, under a view that casts them back. The suffix is repeated until the name is unique.
- **Test.** `test_any_result_is_a_table` in `tests/store/test_saved_results.py`.
