# A view of 0.5.0 changed its meaning if its table was replaced during an outage

- **Found by** the operator tester (a model).
- **Symptom.** A table was replaced with another order of columns while another source of a view over it was down. The view then returned the other column.
- **Cause.** Such a view gets its bindings before the change, and any error counted as a view that was already invalid.
- **Fix.** An error of storage, credentials or memory fails the change.
- **Cost.** If a source of such a view is gone for good, the view must be dropped before its tables are replaced or altered.
- **Test.** `test_table_of_an_earlier_releases_view_is_not_replaced_during_an_outage` in `tests/store/test_view_bindings.py`, which failed without the fix.
- **Open,** found by the tester of this fix (a model): a source that is absent (42P01) or denied (42501) still counts as an invalid view. Failing on those too would block the usual repair of a view whose table is gone
  for good, and was not built for lack of time to test that. The test is `test_earlier_view_keeps_its_meaning_despite_an_absent_source` in `tests/known_bugs/test_store_issues.py`.
- **Open,** found by the tester of the fix (a model), with no time left. The statement also fails if the unavailable source is the table that it repairs (`test_earlier_view_blocks_no_repair_of_its_table`). That is a regression,
  but milder than the wrong answer. Idea: go on if opening the replaced relation itself fails. `prepare_view_upgrades` also leaves `renamed_columns` empty (`test_earlier_view_keeps_its_column_list_over_a_nested_table`).
