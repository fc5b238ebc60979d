# `PIVOT` and `UNPIVOT` dropped the wrong columns and rows

**Found by:** the sql and reports testers (models).

**Symptom.** `PIVOT (max(datediff(day, a, b)) ...)` did not group by a column `day`. `UNPIVOT (v FOR c IN (s.f1))` dropped a column `f1`. A column that an aggregate read in a subquery stayed a key. `UNPIVOT` dropped a struct that had a NULL field.

**Cause.** The rewrite excluded every identifier in the text, before names were resolved. It filtered by `IS NOT NULL`, which tests each field of a struct.

**Fix.** The rewrite leaves a mark, and the planner excludes the columns that the resolved expressions read. The filter is `IS DISTINCT FROM NULL`.

**Tests.** `test_rows_are_as_documented` in `tests/sql/test_query_rewrites.py`.
