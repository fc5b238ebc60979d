# References to a view shared the `random()` values below it

**Found by:** the SQL and suites testers (models).

**Symptom.** Two independent samples from one view were the same sample.

**Cause.** Each reference clones the view's plan. Only its outer mark got a new number, so the binder shared the equal marks inside.

**Fix.** The identity of a volatile CTE or view includes the references to views that enclose it.

**Test.** `volatile_views` in `tests/sql/test_query_semantics.py`.
