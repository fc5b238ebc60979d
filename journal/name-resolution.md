# The planner resolves names itself

## Problem

DataFusion resolved names, after a rewrite of the syntax tree that corrected each known difference from PostgreSQL.
Seven more differences were then found, most of them silent: a `USING` column or a `LATERAL` one lost to an outer column
of its name, an aggregate of an outer query stayed in the inner one, a recursive CTE read the CTE that it hides, and a
literal became the grouping key that it equalled. They had one cause: DataFusion identifies a column by its name, and a
grouping key by its expression, at every step.

## Options

1. More rewrites. Not built: each needs the columns of every enclosing `FROM`, which is the resolver itself.
2. Rename every column in the syntax tree, and let DataFusion plan the result. Not built: it cannot express two keys
   with one value, or an outer query's aggregate.
3. Plan the clauses ourselves, and give DataFusion only scalar expressions whose columns and subqueries are already
   replaced by numbers. Chosen. It removed the rewrites for output names, positions, hidden CTEs and numbered
   subqueries, and a `FROM` item is no longer planned a second time to list its columns.

A column's qualifier is its query's depth and its relation's number, not a global counter. Two equal subqueries then have
equal plans, which `GROUP BY (SELECT ...)` needs.

## The generator

`sql_fuzz.scopes` gives every relation and column one of five names. Its first form chose each construct with a fixed
probability, and in about 11,000 queries met neither an outer aggregate nor a hidden recursive CTE with a visible effect.
Each query now draws its own weight for each construct, which is 0, 1 or 8. These seeds differ on commit `7eb0671`:

| Seed | Difference |
|---|---|
| 1600 | An ambiguous sort key is accepted |
| 30098 | A subquery cannot read a merged column |
| 35104 | `LATERAL` inside a subquery cannot read its left side |
| 89787 | An aggregate stays in the inner query |
| 98504 | A recursive CTE reads an outer one |
| 42422 | Two keys with one value are one key |
| 20641 | A literal in `HAVING` becomes a key |
| 93187 | An input name in the `ORDER BY` of a set operation panics |
| 352 | A subquery in `CASE` fails on a row that does not reach it |
| 13207 | The operand of `IN` fails on a row that a join drops |

The generator avoids forms in which PostgreSQL 15 contradicts itself. With grouping sets, it does not sort by a constant
key or by the second of two equal ones, never sets a constant key to NULL inside a `UNION`, and evaluates a repeated key
that has a subquery or an outer aggregate again, on ungrouped columns. Both take a window's `ORDER BY 1` for the key `1`, but only
Plimsoll sorts by it.

A second run, on seeds 1,000,000 to 1,099,999 that nothing was debugged on, had four differences. In none is Plimsoll's row set wrong:

| Seed | Difference |
|---|---|
| 1024585 | PostgreSQL calls a sort key ambiguous between two equal window calls that are spelled differently; Plimsoll sorts by it |
| 1040945 | PostgreSQL rejects a `LATERAL` reference to the left side of a `RIGHT JOIN`, in a column that nothing reads; Plimsoll answers |
| 1035099 | With grouping sets over grouping sets, PostgreSQL returns the NULL group twice for each set |
| 1060080 | With grouping sets and a key that a filter makes constant, PostgreSQL ignores `NULLS FIRST` |
