# `IGNORE NULLS` and the `ORDER BY` of `any_value` were ignored

**Found by:** the suites tester (a model).

**Symptom.** `any_value(depot ORDER BY scanned_at DESC)` was the smallest depot.

**Cause.** Only window functions checked the null treatment, and `any_value` is `min`.

**Fix.** Both are refused in the syntax tree, for every call. So is `percentile_cont(x, f ORDER BY y)`, where DataFusion dropped `x`.

**Test.** `test_clause_is_refused_instead_of_ignored` in `tests/sql/test_query_semantics.py`.
