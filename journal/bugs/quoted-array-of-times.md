# A quoted array of dates or times changed its meaning

- **Found by** the reports tester (a model).
- **Symptom.** In a view or a default it was read in the reader's zone or field order.
- **Cause.** Three checks tested only for a scalar date or time.
- **Fix.** They test for any type with a temporal part, and a default's casts are resolved by the planner instead of by a list of types.
- **Tests.** `quoted_arrays` and `test_absent_feature_is_refused` in `tests/sql/test_statement_forms.py`.
