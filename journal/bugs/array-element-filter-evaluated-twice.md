# The volatile `FILTER` of an `array_agg` element was evaluated twice

- **Found by** the core tester (a model).
- **Symptom.** `(array_agg(x) FILTER (WHERE random() < 0.5))[1]` was NULL in half of the groups.
- **Cause.** The value and the sort key each bound the filter. The guard of computed arguments also copied a filter whose `random()` was in a subquery.
- **Fix.** The filter is bound once, and that guard looks into subqueries.
- **Test.** `test_filter_is_evaluated_once_for_an_array_element` in `tests/sql/test_volatile_operands.py`.
