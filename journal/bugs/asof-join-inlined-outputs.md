# `ASOF JOIN` mishandled the computed outputs of its inputs

**Found by:** the sql tester (a model).

**Symptom.** An unmatched row of `ASOF LEFT JOIN` had 0 instead of NULL for `coalesce(a / b, 0)`. `WHERE` and `CASE` did not protect a division in the left subquery.

**Cause.** An output that can fail is evaluated where it is read. `bind_as_of_join` did not end that for the right outputs that are not NULL for NULL inputs, as other outer joins do. It ended it for all left outputs, by reading them into its union.

**Fix.** It calls `retain_strict_definitions`. The union carries the inputs of the left outputs, which are defined again above the join.

**Tests.** `tests/sql/test_query_rewrites.py`.
