# `generate_series` was cross-joined with other set-returning functions

**Found by:** the sql tester (a model).

**Symptom.** `SELECT generate_series(1, 3), unnest(ARRAY['a', 'b', 'c'])` had 9 rows instead of 3.

**Cause.** Without `FROM`, the first series was moved there.

**Fix.** The move is deleted, so the series is expanded as every other set-returning function is. It then has the limit of 8 MiB, about 930,000 `bigint`s, instead of 1,048,576 values. As documented, it is refused inside another such function and with `DISTINCT ON`.

**Tests.** `tests/sql/test_query_rewrites.py`.
