# A saved result of edab888 gained trailing zeros

- **Found by** an earlier reading of the code (a model).
- **Symptom.** After the upgrade, `n::text` over `query_result` was `5.000000000000000000`, and no longer `5`.
- **Cause.** edab888 padded such a column, and recorded in the manifest how to recover each scale. That field was ignored.
- **Fix.** The result is read as a table of format 1 is.
- **Cost.** Such a result is copied to a temporary file, even if it is small.
- **Test.** `test_saved_result_of_format_1_keeps_the_scale_of_each_value` in `tests/store/test_store_upgrade.py`.
- **Not a bug.** A bare `SELECT *` streams the stored rows, and so keeps the padding. edab888 delivered them padded, and `query_result` promises the delivered rows.
