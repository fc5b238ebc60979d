# Shared passes

## Problem

Under `peak` and `varied`, 25 long queries scanned, shuffled and built the same two tables one after another. `route_day` took
about 2.5 s alone at `peak`'s scale, and 45 s under load.

Unless stated, figures here are single runs on the standard cluster, with builds on the machine's other cores.

## Plan shape

| Option | Outcome |
|---|---|
| Spool the join's output, and let each member read it | Rejected by arithmetic: about 10 GB written once and read by each member at scale 0.1 |
| One operator that contains all members' branches | Rejected: a branch can hold joins, whose build inputs are exchanges, so it would have repeated the stage runner |
| **Each branch is an ordinary stage that subscribes to a fan-out stage** | Chosen. The stage runner builds the branch's pipeline as always, and hands it over where it would have read a source. Errors, metrics and cancellation are by stage, and so by member |

A subscriber ends in a spool, never in an exchange. The pass then never waits for one member's credit, and only four remainders
hold exchange buffers at once. A member whose partial aggregation removes nothing pays one more write.

The first ordering rule for subscriptions was wrong. It ignored that a shared aggregation subscribes only once it has its own
subscribers, and the independent check found the deadlock.

## Joins of other types

A match mask in the join would let semi, anti and full joins share one table. It is not built. They share both shuffles instead, which
needed no change to the join and covers residual conditions and windows too. Three `undelivered` take 20 to 24 CPU seconds together,
against 33 to 36. The gain does not grow with the count, since each still builds its own table.

## Shared aggregation

13 `route_day` take 37 to 45 CPU seconds together at scale 0.05. Three `parcel_rollup` at scale 0.01 took 22.4 CPU seconds alone, 16.4
when merged without it, and 12.7 with it. At first it required an estimate of few groups, which excluded
them: the estimate for a key with unknown cardinality is the row count.

Hot keys of a shared shuffle first put a partial aggregation before the complete one. That doubled its cost (16.6 s beside 13.3 s), so
received rows are now only converted to state rows.

## One wide group or several

| Members at scale 0.05 and 256 MiB | CPU s in one group | In separate groups |
|---|---|---|
| 13 `route_day`, 3 `parcel_rollup` | 137 | 40 + 41 |
| 3 `parcel_rollup`, 3 `undelivered` | 202 | 41 + 22 |
| 13 `route_day`, 3 `parcel_rollup`, 3 `undelivered` | 134, on a quiet machine | about 103 |

Large operators of different kinds take each other's memory, and lose more than the shuffle that they save. The cost model
therefore doubles the cost of such a mixture. Joins of the same two tables do gain from one wide, spilling group: on a quiet machine
5 `route_day` and 14 variants took 292 CPU seconds, and 5 and 5 took 136.

A member that also joins `customers` holds a table of 30 to 40 MB beside the shared join. When a medium query revoked it, its probe
rows spilled, and a similar group took 366 to 412 CPU seconds. Sharing such further joins is not built.

## Late queries

A query that arrives just after a compatible one has started restarts it, within a fifth of its duration. Without a limit by group
size, each arrival of a closed loop could restart a group of 20. Reusing a running group's build side is not built.

On large workers every query gets a slot at once, so nothing would ever wait together. A query is therefore held while a more
urgent compatible one reads.

## Who runs next: what failed

| Rule | Effect |
|---|---|
| A leader yields to a cheaper batch once | It spent that on one cheap query, and then ran alone ahead of 13 `route_day` |
| A group's origin is its members' deadline less its duration | The cluster clock starts near zero, so that saturated. In its first 20 s a cluster ranked large groups last, and two leaders could yield to each other for ever |
| It yields to queries from before its deadline | The deadline includes ten minutes for the user's priority, so all later queries counted, and `parcel_rollup` starved until the clients stopped |
| Order units by the cost that each adds | Cheap unrelated queries came between three `undelivered`, which then ran alone |
| Start the order with the cheapest unit | One `undelivered` is cheaper than one `route_day`, but not than a thirteenth of their group |
| Interactivity by busy time alone | One client's `top_customers` stayed medium for 21 runs and took a fifth of the cluster. The group beside it took 57 s and wrote 17.8 GB, against 22 s and 8.8 GB in another run |
| An execution with half of its workers busy occupies them | A group's uneven end made it rank last, and planned the next ones on four workers |

Revocation also took holders in order of registration, so a 60 KB table of `routes` went first and 1.3 GB of its probe rows spilled.
Large holders now go first. That table still spilled in one later run, for a reason that is not known.

## What the independent check found

- With over 63 mask bits, a shared left join lost its unmatched rows.
- An evicted member kept the others from a CPU. Its scan's filter rejected every row, and so yielded only each 256K rows. A scan now
  also yields by time.
- Members of a self-join that exclude a hot key on opposite sides make the pass join that key with itself. This was seen only in
  forced groups. Separating a group that overruns only bounded the loss; the join now [skips those pairs](bugs/shared-join-of-excluded-hot-key.md).

A short fault run does not reliably interrupt a pass. Timing its faults to a pass until one was interrupted was tried and reverted.
The check now requires that only of 40 or more faults, and `tests/execution/test_sharing.py` interrupts a pass deterministically.

## Results so far

One run of 100 s each at eeffabd's policy, beside DuckDB with two queries at a time, while tests loaded the machine's other cores.
Their answers were not checked, and they include all other changes since 7eb0671, so they do not isolate the gain of sharing.

| Benchmark | Plimsoll, s (completions) | DuckDB | Ratio |
|---|---|---|---|
| `peak` `route_day` p95 | 17.9 (117) | 113.4 (24) | 0.16 |
| `varied` `route_day` p95 | 50.7 (19) | 146.1 (9) | 0.35 |
| `varied` variant p50 | 20.6 (89) | 123.7 (28) | 0.17 |

A first version charged every medium query eight times its duration. Occasional lookups then had a p95 of 43 s, probably because
the second of two close ones was long. The first half second is now free.
