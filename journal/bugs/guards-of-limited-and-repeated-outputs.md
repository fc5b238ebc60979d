# More outputs and keys failed on rows that the query excludes

- **Found by** the SQL and clients testers (models), `sql_fuzz.scopes`, and a generator of 3,100 guarded queries that PostgreSQL answers.
- **Tests.** `tests/sql/test_guarded_outputs.py`. Each symptom was seen before its fix.

| Symptom | Cause | Fix | Cost |
|---|---|---|---|
| Twelve `CASE`s over a view's subquery ran it twelve times, and could be refused. 0.5.0 ran it once | Each guarded reference joined a copy | A first pass over the clause collects the guards, and one copy runs under their disjunction | The guard of an unread output counts too |
| `CASE` did not protect a subquery with `LIMIT` or a window function | A copy could choose other rows | The query is bound again, and just those subqueries break their ties | More sort keys |
| Nor one that a subquery under the `CASE` reads | Only own columns were copied | Outer references are too | None |
| Nor `10 / d IN (SELECT ...)`, or the one row of `LEFT JOIN LATERAL ... ON true` | The operand did not count as partial, and that join as never adding NULLs | Both do | None |
| Arithmetic in a view overflowed on a row that a later join drops, or after 128 nodes of guarded copies | It was inlined only under a guard | It is also inlined above a join, up to 4,096 nodes | It runs for each pair. In a view over that join, it prevents aggregation before the join |
| `HAVING f <> 0` did not protect `sum(1 / f)` for a float, `numeric` or interval key | A predicate might tell 0 from -0 | Comparisons, which cannot, move below the grouping or window | None |
| Seed 307463: `HAVING grouping(k) > k` moved below the join that guards `k` | Without grouping sets, the call was a constant | It is an aggregate | One more state |

- **Regressions,** found by the tester of these fixes (a model). Ties were broken by every column of a table, which was slow and failed on an unreadable one; the subquery is now pruned first.
  A condition on a guarded copy stayed above the view's arithmetic, which then overflowed on rejected rows; that arithmetic is now inlined.
  A copy above an inner join hid that join's key, so its conditions make none. A grouping reads a view's arithmetic below the join again, since a many-to-many join no longer finished without aggregation before it.
- **Undone.** Moving a subquery's conditions on the outer row below a sort key or `UNION ALL`, and a barrier after a `LATERAL` subquery, for seed 309642. Both turned hash joins into cross joins.
- **Still open.** Those two, and the arithmetic that a grouping reads. A subquery output under a join, or in `LATERAL`, or whose guard is inside another subquery. Each would need more copies of the subquery, the cause of the first row.
  The limit of 4,096 nodes keeps nested views from growing exponentially.
- **Not bugs.** Seeds 303255, 303780 and 306692 name an earlier output in the `SELECT` list, an extension that the generator now avoids.
  `IN` lists of mixed types that are nested 14 deep in their left operand time out in PostgreSQL too.
- **The last regressions** of that tester: string functions ran for each pair of a join, `grouping()` prevented aggregation before a join, and a guard kept the unguarded subquery alive. These are fixed, and tested by
  `test_string_function_of_a_view_stays_below_a_join`, `test_grouping_call_permits_aggregation_before_a_join` and `test_guard_of_a_shared_copy_does_not_read_the_original`.
  `HAVING min(key)` on a float key moved below a join, because a grouping outputs such a key as its `min`, and the query's own `min` was taken for that. The latter now reads a copy of the column
  (`test_having_min_of_a_float_key_fails_on_no_dropped_row`). A guard in a condition beside a join protects no subquery output, as in 0.5.0.
