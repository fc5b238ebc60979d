# Guards did not protect some outputs of a view

- **Found by** the testers of the first fixes after 0.5.0, and the clients tester (models).
- **Tests.** The scripts `guard_*`, `filter_precedes_an_outer_join` and `join_drops_*` in `tests/sql/test_rare_queries.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `CASE` did not prevent an error in a subquery that a view outputs | The subquery was joined in the view | Guarded references join a copy of their own, and pruning removes the first join if it is unread |
| `CASE` did not prevent an overflow beside an unused `*`, or in a subquery | The first unguarded reference ended inlining, and a subquery hid its guard | Each reference decides for itself |
| A left join's condition failed on a row that `WHERE x IN (SELECT ...)` or `WHERE x::boolean` drops | Neither filter moved below the join | Both do, if they cannot fail |
| `exp` in a view failed on a row that a later join drops | It counted as an overflow, but 710 is an ordinary value | It is partial, like `power` |

- **Cost.** An output that is read both with and without a guard is computed twice, including its subquery.
- **Later fixes** cover [subqueries with `LIMIT`, arithmetic below a join, and repeated references](guards-of-limited-and-repeated-outputs.md).
- **Not a bug.** PostgreSQL also evaluates all rows of a `LATERAL (VALUES ...)`, whatever `CASE` reads them.
