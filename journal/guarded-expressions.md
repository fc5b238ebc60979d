# Guards survive decorrelation and join ordering

## Problem

A subquery becomes a join, which sees rows that SQL never evaluates it for. `CASE WHEN x <> 0 THEN (SELECT 1 / x) END`
failed, and so did a cast on an inner row that no outer row matches, or on a row that an earlier join drops.

## Options

1. Errors as values, raised only if they reach the result. Not built: every kernel and operator would carry them, on
   the hot path.
2. Treat every expression that can fail as immovable. Not built: integer addition and nearly every function can fail,
   if only on a size limit, so most subqueries would spool their outer rows.
3. Distinguish *partial* expressions, such as divisions and casts from text, and change plans only for them. Chosen.

The binder collects the conditions on the path to each subquery. They filter the domain of its parameters, and wrap
the join conditions that can fail. A subquery with a partial expression always gets the domain, and one that is
uncorrelated is semi-joined with the rows that reach it. `OFFSET 0` is the barrier that keeps predicates above a guard.
A domain follows the predicates of the outer rows' other reader, so `WHERE` also protects an earlier `LATERAL`.

## Results

`EXPLAIN` is unchanged for the six workload queries, all of TPC-H, and 91 of TPC-DS's 99, at scale factor 0.1. The other
eight differ in where filters and projections are evaluated. Query 39 spools an estimated 1,035 rows instead of 3,450;
query 47's estimated CPU time is 85 ms instead of 83.

## Wrong guesses

- Each domain copied all the outer rows' operators, including earlier subqueries. One generated query then took over
  100 GB to plan. A domain now skips the operators that drop no row, and the copies have a limit.
- Giving a subquery its own copy of a shared relation left that relation's domain with no reader to follow, and so
  with no rows. The generator found the wrong answer within 30,000 queries.
- A filter's predicates were one `AND`, which evaluates its second operand where the first is NULL.

## Outputs of views, CTEs and subqueries

`sum(CASE WHEN quantity > 0 THEN unit_price END)` failed if a view computed `unit_price`, because the view's `Map` saw every row.

1. Extend the optimizer pass that moved such a `Map` above joins. Rejected: decorrelation runs earlier, and had already made the
   column a parameter, or dropped the domain because the division was hidden in a shared relation.
2. Bind the definition where the column is read (`bind/inlining.rs`). Chosen: all existing guards apply unchanged, and that pass is deleted.

The evaluator shares no subexpressions, so inlining alone repeated the work for each reference, threefold at each level of nested `CASE`s.
`optimize/common_exprs.rs` computes such a call once again wherever some reference is unconditional. A join key stays a column, since
join ordering, partitioning and run-time filters recognize only columns.

Above an outer join, the definition also sees the rows that the join adds. Testing only that it simplifies to NULL for them made
`a + 6 / coalesce(a, 0)` fail, so it is now evaluated for NULL inputs.

Still open: a partial expression inside a subquery that is itself a view's output. Its join belongs to the view.

## Conditions of joins

- A range join needs a cell for every row. Comparing all pairs instead is quadratic, and giving a failing row no cell alone would hide
  errors that PostgreSQL reports. So the cell uses `Try`, and a second join tests the real conditions on only the failing rows.
- A subquery in a `LEFT JOIN`'s condition was joined to one input, and lost the guards on the other. Such a join is now bound as a lateral one,
  which also supports a subquery that reads both inputs.
- A volatile guard becomes a column at every level. Decorrelation puts the domain below it, so that each outer row draws its own values.
