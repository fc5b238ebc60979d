# A partition whose name is not UTF-8 could be omitted

- **Found by** a review of the code (a model), as a suspicion.
- **Symptom.** Such a name fails the queries that select it, with 22021. But beside a directory with U+FFFD in place of the invalid bytes, its rows were silently missing. Two such files gave 40001.
- **Cause.** A listing replaces invalid bytes, and the error came from not finding the resulting name.
- **Fix.** The listing fails with 22021 if that name exists.
- **Test.** `test_invalid_name_is_not_taken_for_its_replacement` in `tests/tables/test_table_listing.py`.
