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
