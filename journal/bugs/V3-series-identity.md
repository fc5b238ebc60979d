# Subqueries over different series were taken for one

**Found by:** the SQL tester (a model).

**Symptom.** `(SELECT count(*) FROM generate_series(1, 3)) + (SELECT count(*) FROM generate_series(1, 10))` was 6.

**Cause.** The planner merges equal expressions in five places. DataFusion's equality of scans ignores their sources, and every series had the same name.

**Fix.** A series' scan is named by its evaluated arguments. A counter would also separate them, but equal subqueries must stay equal for `GROUP BY (SELECT ...)`.

**Test.** `series` in `tests/sql/test_query_semantics.py`.
