# A saved result's types and names depended on its size

- **Found by** the store and planner testers (models).
- **Symptom.** Above 8,192 values, JSON and nested `numeric` and `interval` were text. Below, `parcel_id` did not find `Parcel_ID`, and so could mean an outer column.
- **Cause.** The temporary copy was opened without columns, so its Parquet types decided. Only Parquet tables had other spellings.
- **Fix.** The copy is opened with the result's types, as a managed table is. A table in memory has the spellings too.
- **Tests.** `test_saved_result_has_the_types_and_names_of_its_query` in `tests/sql/test_statement_forms.py`.
