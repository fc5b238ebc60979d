# The coordinator's limits

## Problem

Nothing bounded what clients could make a coordinator hold or compute. 64 idle cursors took 1.5 GB, and 150 clients that
did not read took 5.3 GB. `Describe` planned on the I/O threads, so eight large statements delayed `SELECT 1` by 10 s and
the workers disconnected. A cancelled plan kept a core busy for over 30 s.

Only the chosen options were built. The others were rejected by reasoning, and have no numbers.

## Memory

| Option | Verdict |
|---|---|
| One pool in which everybody waits | A client that does not read would block all others for as long as it likes. |
| Disconnect stalled clients under pressure | No SQLSTATE can be sent within a row, and a client that reads slowly never counts as stalled. |
| A pool for each use, in which whatever can be computed again is evictable (chosen) | A delivery owns only a row index and a byte offset. The price is that one use cannot borrow another's share. |

Flight SQL uses the same delivery. tonic holds whole messages for a stalled stream, so a middleware writes `DoGet`'s
gRPC frames itself, in pieces of 64 KiB. A prepared statement keeps only its text, and each execution parses it again; in
exchange a query is bound once instead of twice.

## Planning

| Option | Verdict |
|---|---|
| A process for each plan, with an rlimit | Exact, but tables and their cached footers would have to cross to it. |
| Unwind from the allocator | Undefined behaviour. |
| Return `Result` from every loop | Impossible in DataFusion's callbacks, such as `name()`. |
| A counting allocator, and checks that unwind (chosen) | One line for each check. Memory and time can overshoot between two checks. |

We tried 43 statements of extreme shape with a timeout of 4 s, on a machine with a load average of 60. With the first checks,
seven kept a core busy for 4 s more, all inside DataFusion, and three of those passed 1 GB: a `CUBE` of 26 keys beside
another key, 1,000 wildcards over 1,500 columns, and `GROUP BY 1` repeated 2,000 times over a long expression. Type coercion
therefore runs one node at a time, and a `CUBE` is limited before it is expanded. That fixed only the `CUBE`: the
other six are probably in DataFusion's name resolution, where `SELECT *` formats every pair of column names.

Two superlinear costs were ours: each column reference in an expression was found by a linear search among all of them, and
a chain of `OR` was a tree of binary calls, whose names DataFusion formats again at each level. They were not timed alone.

### The intervals between checks

A timeout samples one moment of planning: with 3 s, a `*` of 30,000 columns stopped at once, although it had steps of
12 s. We therefore recorded a backtrace wherever 0.6 s of CPU time passed without a check, with the planner's own name resolver.

| Statement | Before | Change |
|---|---|---|
| `*` of 30,000 columns | 12 s in `Projection::try_new` | We compute the schema, with a check for each column. PostgreSQL's limit of 1,664 would have refused `*` over a wide file |
| `CUBE` of 12 keys with 1,500 sums; 1,400 windows | 14 s; 5 s | A check where a fragment finds a column's position |
| 200 `NATURAL FULL JOIN`s of 1,500 columns | 3.6 s | A check for each node of an expression |
| A literal of 500 kB, copied by an output name or a simple `CASE` | An abort at an rlimit of 5 GiB | Limits that apply before the copies are made |
| 100,000 ordinals beside a `CUBE`; 1,600 `*` of a name of 900 kB | 3.2 GiB; 1.4 GiB | A check for each copy |

DataFusion's other lists (keys, grouping sets, arguments) are searched without a callback, so their length times the number
of columns has a limit. Four statements just past it took from 3.7 s to over 15 s in 7eb0671. Afterwards, over 111
statements with a timeout of 12 s, the longest interval was 1.2 s and the peak RSS 500 MiB.

## Descriptors and tokens

Refusing to start under a hard limit of 1,024 files would have broken `plimsoll demo`, so the limits on connections shrink instead.

A token in the store would cost a write for each login, and a collector. A signed token needs neither. It has no start
time, so a clock that is behind accepts it. Drivers do not log in again by themselves, so each response renews it.
