# A saved quotient was divided differently than in its query

- **Found by** the numeric tester (a model). [V21's third attempt](V21-numeric-intermediates.md) caused it; no release has it.
- **Symptom.** `round(daily / 8 * 120, 2)` over `query_result` differed by a cent from the same expression over a subquery, in 180 of 1,000 rows.
- **Cause.** Only a created table stored which of its columns have a variable scale.
- **Fix.** A manifest stores that too, in an optional field.
- **Exports** had the same fault. A Parquet file now has a footer property for each such column. An external table uses it if all its sampled files agree and the
  column's type is not declared.
- **Test.** `test_saved_quotient_is_rounded_as_in_its_query` and the test after it, in `tests/store/test_saved_results.py`.
