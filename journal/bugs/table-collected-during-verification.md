# A table that was collected during its verification gave 58030

- **Found by** the scheduler's fixer (a model), with pauses past `--orphan-timeout`.
- **Cause.** Only the commit checked that the table was still pending, and the verification before it met the missing files.
- **Fix.** A failed verification reads the catalog, and reports the documented 40001 if the query has been ended there.
- **Test.** `test_table_that_is_collected_during_its_verification_is_a_serialization_failure` in `tests/store/test_store_recovery.py`.
