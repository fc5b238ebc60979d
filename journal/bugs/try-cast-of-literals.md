# `try` and `try_cast` mishandled literals and special values

**Found by:** the sql and reports testers (models).

**Symptom.** `try_cast('n/a' AS numeric)` and `try(CAST('abc' AS integer))` failed, and so did `try_cast` of `'NaN'` or `'infinity'` to a type that cannot hold it. `try_cast('today' AS date)` and `try_cast('t' AS regclass)` were NULL. In a view, a quoted time was read in the reader's zone.

**Cause.** `try_cast` turned a quoted literal into `text`, which skips the rules of literals, and `try` was bound after its literal had failed. The special values raised 0A000, which is no data exception. Only `CAST` looked up names.

**Fix.** `try_cast` binds the literal as `CAST` does, and turns a data exception into NULL. Inside `try`, an invalid literal fails at run time. The special values have an error kind of their own, still with 0A000.

**Tests.** `tests/sql/test_query_rewrites.py`.
