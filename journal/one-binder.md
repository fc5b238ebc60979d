# One binder

## Problem

An expression passed through three sets of rules. The planner cut out its names and subqueries, DataFusion converted the rest against
a dummy schema, and DataFusion's coercion ran over the finished plan. Several rewrites existed only to keep those two from acting. Eleven
fragments of DataFusion's messages decided SQLSTATEs, and eight regular expressions cleaned their text. `char(n)` had the logical type of
`varchar`, so a further pass traced columns to their definitions, and lost them in windows and arrays.

## Options

| Option | Result |
|---|---|
| Teach the tracing about windows, aggregates and arrays | Not built: each new operator would lose the type again |
| `SqlType::Bpchar` and `Char`, resolved while an expression is converted | Chosen. The pass over the plan is gone |
| A converter from the syntax tree, and one table of aggregate and window functions | Chosen. It replaced DataFusion's SQL planner, its coercion of plans, its function registries and the matching of its messages |
| Also replace `LogicalPlan` and `Expr` | Not built. They still provide traversals, schemas and the scans of system tables |

## What went wrong

- The known issue "grouping sets merge a `USING` column with its input" was no merge. Both systems return the same rows, and PostgreSQL 15
  does not sort them by the second key. Its test now states the sorted rows.
- Coercion had an unlisted job: it read the date literals of a new view with the session's settings. `check_literals` now does that.
- The limit on a call's arguments times its input's columns looked like a cost of the dummy schema. Without it, a test's cross join of 20 wide
  tables was planned, and ran until the result quota. Later traversals still search linearly, so the limit is back.

## What remains

- A call's type is derived again each time that it is requested, because `Expr` has no field for it.
- A new aggregate needs an entry in `function_types.rs` and a composition in `bind/aggregate.rs`. A new scalar function is one entry.
- A `char(n)` value never has trailing spaces, so conversions that would keep some are refused. Allowing them needs trimmed keys in every
  grouping, sort and set operation.
- One message of the parser is still matched, to give `EXCLUDE` in a frame 0A000.
