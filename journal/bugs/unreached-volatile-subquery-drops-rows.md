# An unreached subquery with `random()` and a cast removed every row

- **Found by** the core tester (a model).
- **Symptom.** `coalesce(x, (SELECT (random() * 100)::int))` returned no rows if no `x` was NULL.
- **Cause.** A subquery that can fail loses its rows if nothing reaches it, and was still attached by an inner join, as one that has exactly one row.
- **Fix.** It is a left join unless the protected subquery still has exactly one row.
- **Test.** The `unreached volatile` cases in `tests/sql/test_scopes_and_guards.py`.
