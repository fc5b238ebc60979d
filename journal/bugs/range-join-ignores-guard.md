# A range join evaluates its operands on rows that an earlier condition excludes (open)

- **Found by** the core tester (a model).
- **Symptom.** `ON p.country LIKE z.pattern AND p.postcode::int BETWEEN z.low AND z.high` fails with 22P02 once there are enough zones for the rewrite to a hash join.
  One bound does not guard the other either.
- **Cause.** The rewrite computes a cell for every row of each input. Only the earlier conditions on that input guard it.
- **Failed attempt.** The rewrite did not apply if an operand was partial and another condition on both inputs preceded it. The SQL tester (a model) showed that the usual
  `a.id <> b.id` of a self-join then made a join of 100,000 rows quadratic, which is worse than an error with a workaround. It was undone.
- **Not tried.** A cell that is NULL where its operand fails would silently drop the rows for which SQL requires the error. Those rows would need a second join that compares all pairs.
- **Tests.** `tests/known_bugs/test_syntax_issues.py`, which is expected to fail, and `test_range_join_with_a_cast_after_another_condition_has_a_key` in `tests/sql/test_scopes_and_guards.py`.
