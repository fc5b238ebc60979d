# One `json` of 201 levels made its column unreadable

- **Found by** the store tester (a model).
- **Symptom.** `json_build_object` wrapped a value of 200 levels, the `INSERT` succeeded, and each read of the column failed with 54001.
- **Cause.** The functions that build `json` did not check the depth, and a read validates the stored text.
- **Fix.** They validate a result of over 400 bytes that has a JSON part, which costs one more pass over such a result. A read of stored `json`, also in a nested column, does not apply the limit, so a value that 0.5.0 stored can be
  selected and cast to text. Functions that look inside it fail for that row.
- **Tests.** `test_json_that_could_not_be_read_is_not_stored` in `tests/sql/test_statement_forms.py`, and
  `test_json_beyond_the_limit_on_nesting_that_an_earlier_release_stored_is_read` in `tests/store/test_managed_tables.py`.
