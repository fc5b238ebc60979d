# Types, subscripts and signs that differed from PostgreSQL's

**Found by:** the SQL testers of earlier rounds (models). Each had an expected failure.

**Symptom.**

- `ARRAY(SELECT 3 UNION ALL SELECT 1)` was `{1,3}`.
- One subscript of a matrix gave the inner array, and a slice with a surplus NULL bound `{}`. Both are NULL.
- Beside a `char(n)`, trailing spaces counted in a `varchar` without a length, a window function's result and an array's element.
- An untyped parameter with two uses, and a literal in `ANY(ARRAY[...])`, got another type than in PostgreSQL.
- `'int[]'::regtype` was NULL, `ARRAY[0.1::real] || 1` was a `double precision[]`, and the `sum` of only `-0` was `0`.

**Cause.** `UNION ALL` dropped its operands' order. Each subscript was bound alone. A `varchar` was recognized by tracing a column to its definition. A parameter's uses were typed independently. The common type of arrays was their comparison type. Exact sums are integers, which have one zero.

**Fix.** These are the fixes that the restoration of e02a4eb reverted with the features around them. `char(n)` and `varchar` are logical types, which every expression carries. Since more values are now known to be `varchar`, `BETWEEN` with a `char(n)` and a `text` bound becomes two comparisons instead of being refused. Each state of an exact float sum has one more flag; its cost was not measured. `element_at` still returns an inner array.

**Tests.** `tests/sql/test_logical_types.py`, `test_nested_values.py` and `test_equal_values.py`; the `regtype` cases of `tests/clients/test_clients.py`.
`test_choice_among_equal_values_ignores_row_order_and_plan` now makes its unordered input by a cross join, because `UNION ALL` keeps its operands' order.

**Regressions,** which the tester of these fixes (a model) found. A view of 0.5.0 with one subscript of a matrix returned NULL instead of the inner array; views now refuse too few subscripts. `character_maximum_length` was -5 for a `varchar` without a length. `to_regtype` ignored quotes. `BETWEEN SYMMETRIC` refused a `char(n)` and a `text` bound. Two parameter cases failed until `defer_choice_type` was restored too.
