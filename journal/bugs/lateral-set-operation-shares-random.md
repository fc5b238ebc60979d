# All outer rows shared `random()` in an operand of a lateral set operation

- **Found by** the planner tester (a model).
- **Symptom.** `LATERAL ((SELECT random() LIMIT 1) UNION ALL SELECT id)` had one random value. So had an operand with a distinct `UNION`, an aggregate or a window, and one of `EXCEPT`.
- **Cause.** An operand that reads no outer column was computed before its join with the outer rows. The first fix moved that join below projections and `UNION ALL` only.
- **Fix.** Inside a set operation, a volatile relation is rewritten as a correlated one is, whatever its operators. A CTE and an uncorrelated subquery still have one value.
- **Cost.** Such an operand is evaluated for each outer row.
- **Test.** `test_lateral_set_operation_draws_as_many_values_as_postgres` in `tests/sql/test_rare_forms.py`.
