# Answering `system.*` and `pg_catalog` on the coordinator

## Problem

These queries must answer when the cluster is full, in bounded memory. Client tools send PostgreSQL-specific SQL with
arrays, JSON and internal functions.

## Which engine

1. **The cluster**, with the rows inlined in the plan. This was the first version. With the only worker paused,
   `SELECT ... FROM system.queries` failed after 10 seconds.
2. **DataFusion's own operators.** Not built. `SELECT 2147483647 + 1` and float sums would differ from a worker's
   answers, and its scalar functions allocate without a bound.
3. **A worker's executor inside the coordinator**, with a 128 MiB pool, no spill space and no transport. Chosen. It has
   one semantics and one memory discipline, and what does not fit moves to the cluster. It needed an optional
   transport, a spill quota of 0, and a result target that stays in memory.

## Which catalog

The plan was `datafusion-pg-catalog`. Reading its source ruled it out before it was run. It needs option 2. It replaces
every correlated subquery in a select list by NULL, which is a silent wrong answer for an analyst who counts columns by
table. It also matches whole client queries token by token, so a new client version falls through.

What replaced it rests on one observation: nearly everything exotic in those queries is applied to relations that are
always empty here (`pg_index`, `pg_constraint`, `pg_attrdef`, `pg_policy`). A `SELECT` whose inner join includes such a
relation returns no rows whatever its expressions are, so it can be replaced exactly. The rest is views and macros in one
SQL file, run by the ordinary planner. psql, SQLAlchemy, JDBC, psqlODBC and ADBC then needed only array subscripts on
`current_schemas`, `typreceive <> 0`, one setting and one more macro.

Pruning by name had two wrong answers, found by trying names by hand: a CTE called `pg_index`, and a table called
`"PG_INDEX"`, were both pruned as empty. Both are now tests.
