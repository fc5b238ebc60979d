# Five rare forms differed from PostgreSQL

**Found by** the core tester (a model).

| Form | Cause | Fix |
|---|---|---|
| `LIKE p ESCAPE '#'::text` was text | The parser library takes one literal, and applied the cast to the predicate | The dialect parses such an operand |
| `day IN ('2024-03-01 10:00', at)` was false | The literal got the type of the other column | Undone: see below |
| `(a, b) = ALL (ARRAY[(a, b)])` was NULL | PostgreSQL compares records there, in which NULL equals NULL | Refused, as `= ANY` of rows was |
| `p IS NOT TRUE` under `ROLLUP (p IS TRUE, p)` was NULL | It was `NOT (p IS TRUE)` before the keys were matched | It, `IS NOT FALSE` and `NOT SIMILAR TO` are calls of their own |
| `random()` in a lateral `VALUES` row had one value | That row read no outer column, so it was computed before the join with the outer rows | The join comes first |

**Failed attempt.** A quoted time in an `IN` list was typed by the value and the constants alone. The planner tester (a model) showed that PostgreSQL also
counts subqueries and outer columns, which the expression binder cannot tell from the query's own columns. That was as wrong as before, so it was undone.

That tester also found that a volatile `FILTER` did not guard its aggregate's sort keys, and that a nested `UNION` still shared `random()`. Both are fixed.

The [`IN` list](in-list-types.md), [lateral set operations](lateral-set-operation-shares-random.md) and [other grouping keys](grouping-key-spellings.md) were fixed later.

**Tests.** `tests/sql/test_rare_forms.py`.
