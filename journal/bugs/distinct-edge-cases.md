# `DISTINCT ON` dropped ties, and a set operation without columns had a row

**Found by:** the planner tester (a model).

**Symptom.** `DISTINCT ON (a, b) ... ORDER BY a FETCH FIRST 1 ROW WITH TIES` returned one row. `EXISTS (SELECT FROM ... UNION SELECT FROM ...)` was always true.

**Cause.** The other keys of `DISTINCT ON` were appended to the order that `WITH TIES` ranks by. A `DISTINCT` of no columns was an aggregate without keys.

**Fix.** `WITH TIES` gets a sort by the written keys. A `DISTINCT` of no columns is `LIMIT 1`.

**Tests.** `tests/sql/test_query_rewrites.py`.
