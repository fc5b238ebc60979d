# Streaming or sealed exchange

## Problem

A sealed exchange, whose producers finish before any row is shipped, has a simpler deadlock argument, and stages do not
compete for memory. Is streaming worth its credit waits?

## Experiment

Commit 8154b55 adds a sealed mode (`EXCHANGE_EXPERIMENT_SEALED=1`), and e5370da removes it. An outbox is never congested,
announces nothing until its own producer has finished, and spills its whole backlog whenever memory is refused.
Producers pull splits, so they all finish at about the same time.

`route_day` at scale 0.05 on 8 workers x 2 threads x 256 MiB, alternating, on a machine with a load of 155-210 from other
jobs. Each run returned 720,000 rows; their values were not compared.

| Mode | Seconds | Worker CPU seconds | Written to disk |
|---|---|---|---|
| Streaming | 6.1, 4.8 | 62.8, 57.0 | 0.03 GB |
| Sealed | 12.3, 11.6 | 70.0, 73.5 | 3.2, 3.3 GB |

## Decision

Streaming. Under a cap that the join's table nearly fills, sealing writes the whole probe side to disk and reads it back,
where streaming writes almost nothing. The elapsed times are noisy, and the sealed mode was not tuned: it reloads one
extent of 192 KiB at a time with no read-ahead. But no tuning removes the extra pass over the disk.

Not measured: caps that hold the whole shuffle, and very wide stages, where sealing would give the largest possible frames.
