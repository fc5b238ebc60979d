# An output was taken for a grouping key of another spelling

- **Found by** the core tester (a model).
- **Symptom.** Under `CUBE (s, strpos(s, 'b'))`, `position('b' IN s)` was NULL where the second key was, and not where `s` was. Likewise `<> ALL` and `= ANY`,
  `IS UNKNOWN` and `IS NULL`, `COLLATE`, and the terms of a row ordering or of `< ANY`. `IS NOT DISTINCT FROM` did not contain a key `IS DISTINCT FROM`.
- **Cause.** These forms are rewritten to each other before keys are matched.
- **Fix.** In a `SELECT` with grouping sets, their operands are first enclosed in a call that returns them. Other queries keep their plans, and still accept either spelling.
- **Failed attempt.** The same for `(a, b) IS NULL`, and `NOT IN (subquery)` as a negated key. PostgreSQL expands the first, and matches no subquery inside an expression.
- **Regression.** The call also enclosed the cast of an array, which was then refused. The SQL tester (a model) found that, and it is fixed.
- **Open.** PostgreSQL matches keys after its own rewrites and simplifications. So `BETWEEN` contains a key `a >= 1`, `IN (1, 3)` equals `= ANY (ARRAY[1, 3])`, a cast to the same
  type equals its operand ([fixed for columns](redundant-cast-as-grouping-key.md)), and `p AND q AND r` does not contain `p AND q`. Equal results would need a copy of its simplifier. It shows only if the operands are keys too.
- **Tests.** `test_output_matches_the_same_key_as_in_postgres` in `tests/sql/test_rare_forms.py`, and `tests/known_bugs/test_value_differences.py` for the rest.
