# V17: simple `CASE`, `nullif` and others evaluated a volatile operand repeatedly

**Found by** the SQL tester (a model). `CASE floor(random() * 3) WHEN 0 ... WHEN 1 ... WHEN 2 ... END` was NULL in 30% of the rows.

**Cause.** These constructs expand to others that repeat the operand, and nothing asked whether it was volatile.

**Fix.** `Function::Let` evaluates values once for a body that reads them as variables. Lowering uses it whenever a call's expansion
reads a volatile argument twice, so a new construct needs no rule of its own. Computing `random()` in a `Map` below would have been
simpler, but an outer join's `ON` needs a value for each pair. Other expressions keep their plans.

## Where expressions are copied or merged

| Place | A volatile expression |
|---|---|
| Simple `CASE`, `nullif`, small powers, `OVERLAPS`, `extract` of a `timestamptz` | **was repeated**; now a `Let` |
| `op ANY` and `op ALL` of an array, orderings of rows | **was repeated**; now a `Let` |
| An aggregate's `FILTER`, once for each argument | **was repeated**; now a column |
| `(a, b) IN (SELECT ...)` | **was evaluated for each row of the subquery**; now refused, since its expansion has no place for a value of the outer row |
| `BETWEEN`, a row's `IN` list | is repeated, as in PostgreSQL |
| Arguments of composed aggregates, the operand of `IN (SELECT ...)` | becomes a column |
| Guards of subqueries | is not copied |
| `compute_columns`, duplicate predicates, common terms of `OR`, lookups of row lists | is not merged |
| Constant folding, sampling, pruning | is not evaluated |
| Predicate pushdown, join ordering and keys, narrowing, deferral, eager aggregation, range joins, run-time filters, shared passes | does not move |
| Inlined CTEs, histograms, domains | its relation is spooled, or the query is refused |
| Equal `PARTITION BY` and `ORDER BY` lists of windows | is merged, as in PostgreSQL |

[V7](V7-equal-parameters.md) lists the places that take equal values for identical.

**Test.** `tests/sql/test_volatile_operands.py`.
