# Functions over one window or group ordered its ties separately

**Found by:** the sql tester (a model).

**Symptom.** Two `string_agg` calls over one window, two calls with `IGNORE NULLS`, or `array_agg` and `(array_agg(...) FILTER (...))[1]` took their values from different rows.

**Cause.** Each call had a sort of its own.

**Fix.** `IGNORE NULLS` reads the row number of the window's shared sort. The `string_agg` calls of a window share one sort, which follows that row number if another function depends on ties. A filtered element still has its own sort, with the same last keys as the other calls.

**Tests.** `tests/sql/test_query_rewrites.py`.
