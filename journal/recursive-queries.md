# Recursive queries

## Problem

`WITH RECURSIVE` needs a loop, and a plan is an acyclic graph of stages. The loop must respect the memory cap and read one snapshot.

## Options

| Option | Result |
|---|---|
| Unroll the recursion to a fixed depth | Not built: a plan has at most 1 MiB, and a calendar needs thousands of iterations |
| A cycle of stages on the workers | Not built: admission, recovery and sharing all assume that a stage runs once. It alone could keep a join's hash table between iterations |
| Each iteration is a query | Chosen. Spilling and retries need no new code, and the worker is unchanged |

An iteration that reads no files runs on the coordinator: 10,000 of them took 9 s on a loaded machine. One that reads a table scans it again,
and its rows pass through the coordinator. That suits hierarchies of tens of levels, but not graphs of billions of edges. Large inputs were not timed.

A table's snapshot is taken for the scans of one plan, and may omit the partitions that those exclude. The iterations have different filters,
so a table that a recursive CTE reads is listed completely before the first. For the same reason a replaced file fails the statement:
a retry of one iteration would mix two snapshots.

## Inputs and order

Testing against PostgreSQL found two wrong answers that follow from separate queries.

| Problem | Fix | Rejected |
|---|---|---|
| A CTE with `random()` or `LIMIT` had other rows in each iteration, and in the statement | It becomes a recursion of one step, whose rows are stored | Storing every CTE that a recursion reads: a filter of a large table would pass through the coordinator |
| `string_agg` over a chain of ancestors sorted them by value | The stored rows are numbered, and the number is the CTE's order | The iteration's index as the key: it loses the `ORDER BY` of a stored CTE |

Before these fixes, a tree of 20 million rows and 13 levels took 3 to 5 s on 4 workers of one thread and 200 MB, on a loaded machine. The coordinator's peak was 355 MB.
A killed worker, an `INSERT` and a `DROP TABLE` during the query did not change its answer.
