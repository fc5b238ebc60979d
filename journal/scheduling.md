# Scheduling CPU and memory on a worker

Timings are single runs at scale 0.05 on 8 workers x 2 threads x 256 MiB, on a loaded 32-vCPU AMD EPYC VM.

## Tasks are threads

The Parquet reader and spill I/O block, and an exploding join must be able to stop in the middle of a batch. With async
operators every suspended pipeline would hold its batches, and 31 queries would hold too many. So a task is a plain
closure that gets a CPU and its scratch together, and a queued task holds nothing. An operator's working minimum comes
from that scratch, so a query's minimum reservation is little more than its exchanges' credit: 1.3 MiB for `route_day`.

**What failed.** A scan and the drain of its exchange alternate every millisecond or two. Handing the CPU to another
thread each time left virtual CPUs idle, and waking them is slow: 41% of the time was stolen by the host and 29% was idle.
A yielding scan now runs the drain on its own thread. `route_day` went from 8.5 to 9.5 s to 6.3 to 7.0 s with about the
same CPU time. That commit also changed how matched rows are gathered, which saved 2 of 56 CPU seconds.

## Equal shares against a few queries at a time

In `peak` the pool has room for about one and a half `route_day` queries.

| Who may read input | Result |
|---|---|
| Any query, while some memory is free beyond what more urgent ones have yet to reach (as in commit 24fdb72) | Many queries built at once, which approaches equal shares: 52 GB spilled in 129 s, 4 GB for each `route_day`, and 10 of 15 missed an 80 s timeout. |
| The same with a sixth of the pool kept free, and with the two bugs below fixed | Two ran at once. Each spilled 2.6 GB, and one finished every 10 s. |
| The most urgent query; another only if all of it is expected to fit, or once those ahead have stopped reading | Nothing spilled, and one finished every 5 s. Chosen. |

The second query in the second row progressed on idle CPU alone, reached its probe phase, lost its tables to the first, and
from then on spilled its probe rows. Using idle CPU is not free if it takes memory. The chosen rule leaves about 12% idle.

Two bugs made it worse. The margin that an aggregation keeps free was requested even by tiny queries, so each `depot_day`
evicted 11 MB of another query's tables. And the temporary memory for building a table did not revoke, so the most urgent
query spilled its own partitions while less urgent ones kept theirs.

## Short queries

With strict priority, six closed-loop `depot_day` clients would take nearly the whole cluster. With a quarter of each
worker's CPU they completed 116 queries a second, at a p95 of 76 ms. That is far inside their limit of five times their idle
time plus 100 ms, and `route_day` is the number that matters, so they first got a sixth.

A profile of `peak` then showed the real cost: besides that sixth, the coordinator took 9% of the cluster and the network threads
about 3%, for 120 queries a second. The clients are closed-loop, so making their query cheaper only raises its rate. So we tried lower shares.

| Share | `depot_day` p95, ms | `route_day` p95 over DuckDB's | Runs |
|---|---|---|---|
| 1/12 | 124, 134, 212 | 0.56, 0.65 (the last two runs) | three, on hosts of varying speed |
| 1/8 (chosen) | 66 | 0.68 | one, on another machine |

A twelfth once exceeded the limit of about 180 ms, so we went back to an eighth (commit 0d0acb8).

### A bound on the delay instead of a share

A fixed share served both sides badly. Most short queries were fast, which kept the clients' rate and its cost high, and a few were slow: they
met a worker whose class was in debt, partly for CPU time that no long query had wanted. Now uncontended time is free, the prompt share is
only 1/32, and a query that is 50 ms old gets up to a quarter. The latency then no longer depends on the machine's speed.

| Policy, on 4 workers at scale 0.025 | `depot_day` a second | p50, ms | p95, ms |
|---|---|---|---|
| An eighth (two runs) | 112, 106 | 37, 38 | 121, 146 |
| Bounded delay (one run) | 92 | 70 | 86 |

Other jobs changed the machine's speed too much between these runs to show the gain for `route_day`. The full benchmark did not show one either: with
this policy and faster kernels, its ratio was 0.70 (0.57 to 0.80 by round), against 0.63 and 0.68 before on other hosts, although the query alone
went from 0.65 to 0.51. The two builds were not run in turn. Either policy gives up the target of three times
the idle time under `peak`, which we estimate needs a quarter of the cluster. An occasional short query is unaffected, since it runs on saved time.

## Idle cores

With the other half of the machine saturated, 15% of our cores were idle while compute threads spent a third as long waiting to run as
running. Pinning each worker to two cores, lowering the compute threads' priority, and `SCHED_BATCH` changed nothing beyond noise.

A trace of the kernel's scheduler during `peak` showed 8.6% idle, and for 8.3 of those points another thread of the cluster was runnable but queued
on a busy core. So the engine has the work, and this kernel does not spread it. A 100 µs slice for the network thread, `SCHED_IDLE` for compute
threads and pinning were each tried for four periods of 2.5 s in one run. All stayed between 6% and 15% idle, as did the default.

We then suspected the handoff between compute threads, in which the woken thread may queue on another core while this one goes idle. Pinning it
to the leaving thread's core until it ran was switched on and off every 0.3 s in one run: 7.1% idle with it, and 6.7% without.
