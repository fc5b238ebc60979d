# A subscript of `array_agg` counted the rows that FILTER rejects

**Found by:** the suites tester (a model).

**Symptom.** `(array_agg(x) FILTER (WHERE ...))[1]` over an ordered subquery was NULL.

**Cause.** The subquery's order was put before the key that sorts rejected rows last.

**Fix.** The subquery's order is used exactly where the call's own `ORDER BY` would be.

**Test.** `input_order` in `tests/sql/test_query_semantics.py`.
