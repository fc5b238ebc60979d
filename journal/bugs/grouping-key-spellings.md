# An output was taken for a grouping key of another spelling

- **Found by** the core tester (a model).
- **Symptom.** Under `CUBE (s, strpos(s, 'b'))`, `position('b' IN s)` was NULL where the second key was, and not where `s` was. Likewise `<> ALL` and `= ANY`,
  `IS UNKNOWN` and `IS NULL`, `COLLATE`, and the terms of a row ordering or of `< ANY`. `IS NOT DISTINCT FROM` did not contain a key `IS DISTINCT FROM`.
- **Cause.** These forms are rewritten to each other before keys are matched.
- **Fix.** In a `SELECT` with grouping sets, their operands are first enclosed in a call that returns them. Other queries keep their plans, and still accept either spelling.
- **Failed attempt.** The same for `(a, b) IS NULL`, and `NOT IN (subquery)` as a negated key. PostgreSQL expands the first, and matches no subquery inside an expression.
- **Regression.** The call also enclosed the cast of an array, which was then refused. The SQL tester (a model) found that, and it is fixed.
- **Second fix.** PostgreSQL matches keys after its own rewrites, so `sql/key_forms.rs` expands `BETWEEN` and short `IN` lists, compares constants by the
  bound call, drops redundant casts, moves `NOT` inwards and flattens `AND` and `OR`. Comparing whole bound expressions was rejected: binding also
  mirrors `1 < a` and resolves aliases such as `pow`, which PostgreSQL keeps apart.
- **Third fix.** It also finds a key in an implicit cast, and after removing `= true` or a constant branch. `scalar/implicit_casts.rs` writes those casts out.
  The engine's own casts are not enough: it widens `integer + bigint`, which has an operator of its own there, and narrows a comparison's constants.
- **Test.** `tests/slt/postgres/grouping_keys.slt`.
