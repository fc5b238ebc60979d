# The planner optimizes its own algebra, not DataFusion's logical plan

## Problem

The design gave DataFusion's logical optimizer the job of decorrelation, predicate pushdown and simplification, and
left join ordering and distribution to us. Reading its 55.3 source showed what that would cost in answers:

- Its analyzer refuses a correlated scalar subquery that is not aggregated, and one in `ORDER BY`.
- `INTERSECT ALL` and `EXCEPT ALL` become plain semi and anti joins, which ignore multiplicity.
- Constant folding uses its own kernels, which wrap around on overflow and have no output bound.
- Columns are found by name, so each rewrite that moves an operator must rebuild schemas.

## Options

1. Keep the optimizer, replace the unsafe rules, and add join ordering as a rule. Not built: the rules to replace
   (subqueries, simplification) are the large ones, and join ordering needs a graph of its own anyway.
2. Use DataFusion for parsing, name resolution and coercion only, and bind to an algebra in which every column has a
   unique id. Chosen. Column pruning is then one set that only grows, and moving an operator renames nothing.

## Subqueries

There is one algorithm. Correlated predicates that commute with the operators above them become join conditions. What
remains is decorrelated as in Neumann and Kemper's paper, taking the parameter from an equality if there is one, and
from the outer rows' distinct values otherwise. The count bug cannot occur, because aggregates are already split into
primitives, of which only `Count` and `SumCounts` are not NULL for no rows. `NOT IN` needs no NULL-aware join in the
workers: two counts over the subquery decide the third truth value.

## Results

On the first run in which the scalar functions and the window operator existed, all 22 TPC-H and all 99 TPC-DS queries
equalled DuckDB, at scale factors 0.1 and 1. TPC-H at scale factor 10 did too, on 4 workers at 200 MB. Its geometric
mean was 1.05 times DuckDB's time, and TPC-DS's 1.24 and 1.48 in two runs; all three are single runs on a machine at a
load of over 100, with the planner compiled without full optimization, so they show only that no plan is far off.

A throw-away generator of deeply correlated queries (in commit `cdb4ee7`) then found no wrong answer in 3,100 queries,
and 3 refusals with one cause, since fixed. A list of everyday statements found two misreadings that it could not: `DISTINCT ON (1)` taken
for a constant, and `count(t.*)` taken for `count(*)`.

## Wrong guesses

- I expected name resolution to be the part that needed no work. It needed a rewrite of the syntax tree of about 700
  lines: repeated output names, `USING` in outer joins, an alias that hides an input column in `ORDER BY`, `OVER (name
  ...)`, and two subqueries in one `GROUP BY`. The parser also read `a IS DISTINCT FROM b AND c` as
  `a IS DISTINCT FROM (b AND c)`, silently, for Boolean operands.
- I limited the operators of the logical plan to stop 40 CTEs that each join the previous one with itself. DataFusion
  did not finish building that plan in 20 s, so the limit now applies to the syntax tree.
- My own random query generator first reported 13 failures in 300 queries, none a wrong answer among those read. Most
  were refusals: `IN` evaluates a correlated subquery twice, which is wrong if `LIMIT` breaks ties differently each
  time. Such orders are now extended with all columns.
- Small test tables ran every stage on one worker, so they tested no exchange. `force_distribution` exists for that.
- A further 2,800 random queries found one wrong answer. DataFusion records an outer column's type before a `UNION`
  widens it, and the binder cast the column to that type, rounding 3.75 to 4. Type resolution now updates the record,
  and the binder refuses a lossy cast of this kind instead of making it.
