# The export of `row()` to Parquet failed with an I/O error

- **Found by** a tester (a model).
- **Symptom.** `COPY (SELECT row()) TO` a Parquet file was 58030.
- **Cause.** Parquet has no group without fields, and the check of types refused only repeated names.
- **Fix.** It is refused with 0A000. As a table, a saved result has such a column as text.
- **Cost.** None.
- **Test.** `test_export_of_an_empty_row_is_refused` in `tests/clients/test_value_formats.py`. It fails on 6c920124.
