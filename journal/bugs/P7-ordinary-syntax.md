# Ordinary documented syntax was refused

**Found by:** the SQL and suites testers (models).

**Symptom.** Syntax errors for `ROLLUP ((a)::date)`, `IN ((SELECT ...), ...)`, `'7 days'::interval PRECEDING` and `a JOIN b JOIN c ON x ON y`; a type error for `OVERLAPS` with quoted bounds. `NOT EXISTS (...) IS NULL` had the wrong answer.

**Cause.** sqlparser chooses a production by its first token, and does not backtrack.

**Fix.** `sql/parentheses.rs` adds the parentheses that make it choose correctly, and the dialect parses `IN ((` and `NOT EXISTS`. sqlparser's own option for nested joins was not used: it would nest after `NATURAL JOIN`, and its recursion is not counted. A column can now be named `top`, `interval`, `trim` or `exists`, a table alias `start` or `sample`, and a comment can follow `<` or `-` directly.

**Test.** `syntax` in `tests/sql/test_query_semantics.py`.
