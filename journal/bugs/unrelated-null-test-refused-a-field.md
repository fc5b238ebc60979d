# Any `IS NULL` or `*` refused the fields of a struct

- **Found by** the testers of the first fixes after 0.5.0 (models). It was a regression since 0.5.0.
- **Symptom.** If an unsampled file's struct had a further field, a query that named all the known fields failed with 42804 as soon as it had any `IS NULL` or `*`.
- **Cause.** One flag, which was set from the syntax, said that some struct might have been expanded.
- **Fix.** The planner records the field names of each struct type that it expands, and a table checks only structs with those fields.
- **Test.** `test_null_test_or_wildcard_of_another_value_permits_a_struct_field` in `tests/tables/test_directory_ambiguity.py`.
