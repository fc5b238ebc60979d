# A view's column list over `TABLE name` swapped columns

- **Found by** the clients tester (a model).
- **Symptom.** `CREATE VIEW v (id, amount) AS WITH c AS (TABLE t) TABLE c` returned the other column's values once `t` was replaced with another order.
- **Cause.** The names that the list replaces were recorded only if the text had a `*`.
- **Fix.** They are recorded for every column list. Explicit outputs have their names from the text, so they always match.
  A view of an earlier release gets the record with its bindings. The tester of the views' fixes (a model) found that it did not.
- **Tests.** `test_column_list_over_a_table_query_never_names_other_columns` in `tests/store/test_catalog.py`, and `test_earlier_view_keeps_its_column_list_over_a_nested_table` in
  `tests/store/test_view_bindings.py`. Both failed without the fix.
