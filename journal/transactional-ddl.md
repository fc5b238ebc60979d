# Transactional DDL, and files that are still needed

## Problem

`BEGIN; DROP TABLE t; ROLLBACK` lost the table, and pandas sends exactly that when its `CREATE` is refused. Two sessions that each ran
`CREATE OR REPLACE TABLE t AS SELECT n + 1 FROM t` could both succeed and add only one. A query that was queued for longer than the orphan
timeout failed if its table was replaced meanwhile.

## Concurrency control

Only the last option was built. The others were rejected by reasoning.

| Option | Why not, or why |
|---|---|
| Refuse DDL in a block | Most drivers open a block by default. |
| Locks in the store, as PostgreSQL takes them | A reader's lock is a write for each query, and a lock needs a lease, whose expiry must be checked at the commit anyway. |
| Compare the written entries at the commit | Misses a view created on a table that the block drops, and two views that form a cycle. |
| Run the statements' checks again at the commit | Lets a block drop a replacement that it never saw. |
| **Both, and compare the relations that were read and then written** | Each check is written once, in the statement's function from a catalog to changes. |

A conflict is reported only at the commit. Validating before each statement would cost a replay of the whole block each time.

A lone statement is planned again instead of compared, so the loser of two `CREATE TABLE` gets 42P07 and `IF NOT EXISTS` succeeds. That
includes one `Execute` before a `Sync`, which is how drivers send a statement in autocommit mode.

## Claims

| Option | Why not, or why |
|---|---|
| A longer orphan timeout | Any timeout is shorter than some queue, and every dropped table pays for it. |
| An object for each reader | Doubles the durable writes of a short query. |
| The oldest catalog version in use, like PostgreSQL's `xmin` | One long query keeps every table that is dropped after it starts. |
| **Query ids in the coordinator's activity object** | It is already written once a second while queries run. The orphan timeout covers that second. |

A statement claims its whole catalog snapshot until it is planned, because planning can wait, and then only the tables that it opened. A claim is a
weak reference to something that the reader holds anyway, such as a result's manifest, so no error path can leak one.

The previous release's collector ends a pending table whose query is in no activity's `queries`, and ignores new fields. An open block's
queries are therefore listed there too. `test_store_upgrade.py` holds a block open beside that release's collector.

An expired result's parts first went the way of an orphan's in the design: after a timeout and a tombstone. Both need a store that accepts
writes, so a full disk would never have been freed. They have their own timer, and need no tombstone.
