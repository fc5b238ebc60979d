# A condition with `random()` did not guard a subquery

- **Found by** testers (models).
- **Symptom.** `CASE WHEN random() < 2 AND a > 0 THEN (SELECT 10 / a) END` failed with 22012. `BETWEEN SYMMETRIC` with a volatile subquery, inside a correlated subquery, was refused.
- **Cause.** A guard is evaluated a second time, so a volatile one was dropped whole. The second bound of `BETWEEN SYMMETRIC` was joined twice, and the second guard read the first value.
- **Fix.** A volatile condition becomes a column. Where it cannot, the guard keeps the other terms of its `AND` or `OR`. That bound is joined once, since every row evaluates it.
- **Open.** Inside a subquery or the right side of a join, a single volatile comparison is no guard. As a column it would have one value for all outer rows, or need a copy of a
  volatile, correlated relation, which is refused.
- **Tests.** `tests/sql/test_rare_forms.py`, and `tests/known_bugs/test_syntax_issues.py` for the rest.

**Also open**, from the tester of this fix (a model): a simple `CASE` on a volatile operand, for which `bind_leaves` computes no column.
`test_simple_case_of_a_volatile_value_guards_a_subquery` is expected to fail.
