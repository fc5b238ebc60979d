# Runs on separate machines before 0.6.0

## Measured on 8 machines

`route_day` at scale 0.1, on virtual machines of 8 AMD EPYC cores, each with one worker, TLS and its own copy of the tables in memory. One also runs
the coordinator, the store and the client. The network is a software tunnel on the same cores, with round trips of 2 ms or more, and speeds vary
between runs and machines. The three clusters ran in turn, four times after a warm-up, and every answer matched DuckDB.

| Commit | Cap | Median | Range | Partial groups sent | Peak RSS |
|---|---|---|---|---|---|
| 7eb0671 | 16 GB | 7.4 s | 6.4-8.3 s | 51.7 million | 604 MB |
| 9b0c22d | 16 GB | 3.8 s | 3.5-4.0 s | 6.2 million | 457 MB |
| 9b0c22d | 500 MB | 4.1 s | 4.1-4.6 s | 5.9 million | 416 MB |

The network is the limit. Each machine receives about 750 MB: parcels until 0.7 s, and events until 3.5 s. Plain TCP, all to all, moved 227 to
349 MB/s into a machine, so the slowest needs 2.9 to 3.3 s for those bytes alone.

## The partition cache on 16 machines

Commit dfd9c5e at scale 0.04, on machines of one core with such a network, each with a cap of 200 MB and its own copy of the tables. Every answer matched DuckDB.

| Seconds | Cache off | Warm | Empty |
|---|---|---|---|
| `route_day` alone, three runs | 4.6 to 4.8 | 1.3 to 1.6 | |
| The slowest `route_day` in a burst of the `varied` mix | 16.5, 17.8 | 11.0, 8.5 | 26.2, with other variants |

## Measured on 400 machines

| Role | Virtual machines (AMD EPYC) | Settings |
|---|---|---|
| Workers | 400 of 1 core and 4 GB | 1 thread, a 200 MB cap in a cgroup, TLS, `--input-cache-size 2GB` |
| Coordinators | 3 of 4 cores | The first also runs a MinIO server for the store |
| S3 for the tables | The workers' machines, except three | One standalone MinIO 2025-01-20 on each, sharing the worker's core |

An nginx on each machine routes a request to the server that has the file. The servers' listings were merged once and then cached,
so the times exclude listing. The network is a software tunnel that runs on the same cores: about 120 MB/s a machine, 1 to 3 ms a round trip,
and 5 ms of CPU for each MB at each end. Speeds differ between machines by up to a factor of two. All figures are from commit 9f3a9ec,
and every answer matched DuckDB exactly.

No worker exceeded its cap. At 200 MB on 400 workers, the highest RSS was 180 MB, the highest cgroup charge 196 MB, and
socket buffers, sampled every 2 s, at most 7.3 MB a machine.

### One query

Each worker has 15 million events, so 400 workers hold scale 1: 6 billion events and 900 million parcels. Times are seconds, each from one
run. Those marked * are on 399 workers.

| Query | 16 workers | 400 workers | Limit at 400 |
|---|---|---|---|
| `route_day`, cold cache | 25.5 | 43.2 | CPU of the machines whose files are being read. S3 delivered 2.2 GB/s on average |
| `route_day`, the next three runs | 7.0, 6.7, 6.8 | 18.5, 20.3, 19.3 | Worker CPU, over half of it in the kernel and tunnel; then the slowest machine |
| The same at a cap of 500 MB, cold and then warm | 19.2; 7.5, 7.4, 7.0 | 34.0; 17.2, 14.6, 15.0 * | The same |
| `route_day` without its 5% key | 6.7 | 19.0 * | Worker CPU |
| A join that no aggregation can precede, with and without that key | 5.2, 5.1 | 11.2, 11.4 * | Worker CPU |
| An outer join with 15% and with 0.5% NULL keys | 4.3, 4.3 | 11.7, 11.4 * | Worker CPU |
| `route_day` with four more columns of each parcel, which are not cached | 33.1 | 93.8 * | Memory: 84 GB spilled. Then CPU, for 7 times the packets |

Skew thus costs at most 1.03 times. A worker's throughput at 400 is only 35% of that at 16 for `route_day`, 47% at a cap of 500 MB,
and 46% for the plain join. In `route_day` at 200 MB, for each machine:

| | 16 workers | 400 workers |
|---|---|---|
| Busy seconds, mean and highest | 5.2, 6.0 | 12.3, 17.2 |
| Received | 200 MB in 6,500 packets | 300 MB in 17,200 packets |

A small cap divided among many peers makes [frames small](../docs/exchange.md#limits). With `force_routing = direct`, `route_day` took 27.6 s,
and with `relay`, 23.7 and 18.7 s.

| One of 16 workers has | `route_day` (6.1, 6.7 s) | `parcel_rollup` (5.5, 4.6 s) |
|---|---|---|
| A busy loop on its core | 6.9, 6.4, 6.7 | |
| A disk limited to 10 MiB/s | 9.6, 8.3 | 6.2, 6.1 |

### 31 queries at once

Each client of the `peak` mix submits one query, and 13 of them `route_day`. The limit is worker CPU. Long queries run about one at a
time, so most of a query's time is the wait for its turn.

| Workers | Scale | Faults | Outcome | Spilled | `route_day` p50 and p95 | Last query ended |
|---|---|---|---|---|---|---|
| 16 | 0.04 | None | 31 exact | 0.7 GB | 82 and 123 s | 138 s |
| 400 | 1 | None | 31 exact, with no retry | 104 GB | 210 and 336 s | 351 s |
| 400 | 1 | Three | 31 exact, in up to 4 attempts | 111 GB | 249 and 373 s | 407 s |

In the last run one machine was destroyed after 1 minute, one paused for 30 s after 2, and one cut off for 45 s after 3. They held no table
data. All memory and disk was released within 3 s of the last query's end. [Failures](../docs/cluster.md#failures) gives the
present times to a restart, and what a fault costs a query.

Short queries are not fast in this burst: `depot_day` had a p50 of 3 s on 16 workers, and of 11 to 14 s on 400.

### 1,000 workers

They ran on 399 of the machines, at 200 MB each and scale 1, with cold caches and so limited by CPU and S3. 31 queries were submitted at once: `route_day`,
a full sort of a join, `undelivered`, `top_customers`, 3 `depot_week` and 24 `depot_day`. All were exact, with no retry. The first
two spanned all workers, and ended after 99 and 137 s. The highest cgroup charge was 183 MB.

| Coordinator, with the store on its own machine | 8 workers | 1,000 workers |
|---|---|---|
| Idle, share of one core | 0.3% | 4.1% |
| One-partition query, p50 and p95 of 40 | 18 and 37 ms | 39 and 59 ms |
