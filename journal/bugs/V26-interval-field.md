# An interval literal's field was dropped

**Found by:** the suites tester (a model).

**Symptom.** `INTERVAL '2 days 12' HOUR` was `2 days`, `INTERVAL (x) DAY` was zero, and `INTERVAL(0) '1.6 seconds'` was not rounded.

**Cause.** The field was the unit only of a literal that is one number. The parser drops a precision before the value.

**Fix.** The field is the unit of the last number, and of an expression or parameter. A precision or field before the value is refused. `INTERVAL '1' WEEK` stays a week, as documented and as in DuckDB, although PostgreSQL takes the word for an alias; such a word after any other literal is refused.

**Test.** `interval_fields` in `tests/sql/test_query_semantics.py`.
