# One scheduler

## Problem

The memory pool decided which admitted queries could read input, by polling. To the coordinator all 31 were running, so each
fault cost each of them an attempt, and their plans and workers were fixed minutes before they did anything. Deadlines came from
each coordinator's wall clock. Only a slow *disk* was ever avoided: a worker at a tenth of its CPU made `route_day`'s p95 8.7 times longer.

Unless stated, figures are single runs of `varied` (scale 0.05, 200 MB) or `peak` (scale 0.025, 256 MiB) for 90 s, on 4 workers x 2
threads on one 8-core virtual machine, with answers unchecked and 5 to 39 `route_day` in a run. The new builds were incremental ones, and the
released build was not. One machine's speed varied by up to 40% between runs, so only large differences mean anything.

## Slots

The recall protocol of [admission](control-admission.md) stays; a grant now also needs the query's *estimated* memory. Estimates count
only against earlier deadlines of the same class. That gives preemption without a second mechanism, and the first query of a class always runs.

What went wrong:

- **No suspension.** I expected a preempted execution to get no CPU, and so to do no harm. It gets the idle CPU, and spills all that it
  reads. Scans now wait, on an event from `Slots`.
- **Suspension by a waiting request deadlocked.** B, with an earlier deadline, suspended A, and B's minimum did not fit beside A's. The random
  simulation missed it for 300 seeds; an independent review found and reproduced it. Only running executions suspend others.
- **Demotion changed which capacity a minimum was counted in.** The simulation found that at seed 29.
- **The overhead of scratch and buffers** was first added in `Slots`, as a fifth of the pool. At most five queries of any size then ran. The
  planner now adds it, in proportion to the plan's cost.

## Who goes first

| Policy | `varied`: `route_day` p95, s | Variant p50, s | `peak`: `route_day` p95, s | `depot_week` p50, s |
|---|---|---|---|---|
| 7eb0671: deadline = start + 3 x duration | 77 | 25 | 44 | 8.7 |
| A (241eea5): every query estimated under 1 s preempts, with up to half of the CPU | 122 | 4.4 | 151 | 3.2 |
| B (chosen): the same, but only for interactive clients; otherwise start + duration | 81, 79 | 15 | 65, 43 | 1.2 |

Each column is from one machine. On a second machine `varied` gave 108 s for B and 81 s for 7eb0671.

Under A the cheap queries' own CPU time is not the main cost. A closed-loop client that gets its cheap answers at once comes back
sooner with an expensive query: 97 variants completed instead of 51. In `peak`, three clients that loop over `depot_week` held the medium class
for the whole run, and `route_day` spilled 1.8 GB instead of nothing.

A did have a guard, a CPU debt for each session. It never applied, because the benchmark's clients swapped pooled connections. Under B a client
is batch once it has been *busy* for 3 s, and "client" means both the session and the user's queries on the same columns, which survives
reconnection. The benchmark now gives each client its own session, so the rows above differ in that too. **The cost of B:** a cheap query on a
pooled connection that has just run a long one waits its turn, as it did before. `priority = high` avoids that.

- Counting queue time for the second kind of client made batch an absorbing state: with random arrivals, one lookup was always waiting.
  Only running time counts for it now.
- A lookup that takes 1.3 CPU seconds was estimated at 7.9, because the scan's cost included columns that are decoded only for matching rows.
  It was long, and its p95 was 116 s.
- **Learning a correction for estimates** (the median of measured over estimated CPU time, in 241eea5) was to replace the width factor. In the one run that
  began with idle, cheap queries, heavy queries then ran several at once and spilled up to 13 GB each, and `route_day`'s p95 was 264 s. The probable
  cause is that the overestimated lookups taught it the lowest factor. It is removed. On this size of cluster, 14 of 16 variants use 0.6 to 2.0 times their estimate.
  On 400 one-core machines `route_day` uses about six times its estimate, so the cost model itself needs a term for width.
- **Reloading a join's revoked tables** once the medium query has gone (ebabfb8) cut `peak`'s spill by 13 to 23%, from about 2 GB, and changed no p95:
  80.7 against 79.3 s in `varied`, and 44.7 against 44.8 s in `peak`. It is removed.

## Slow workers

| Signal | Verdict |
|---|---|
| Share of work over busy time | Needs no units, but the owner of a hot key looks like a slow machine, and a restart would only move the key. Not built |
| CPU time for each row, by plan node | Arrives only when a stage ends, which a slow worker delays. Not built |
| **Work for each second of use, by resource, against the median** | Independent of the queries. It generalizes the [disk rule](slow-disks.md), whose 8 constants go. Chosen |

The link was the hard one. Behind a slow link every worker moves the same bytes, and every worker has transfers outstanding. Comparing frame
latencies would condemn the saturated but healthy link of a hot key's owner. So a worker reports the larger of its throughput and its frames'
mean rate. Both are lower bounds on capacity, and the first is exact under saturation, so the ratio errs only toward "healthy".

The three faults were noticed after 5.1 s (CPU), 3.8 s (link) and 8.0 s (disk). A throttled disk was sometimes reported as a slow CPU, which has the same effect.

A hot key has the opposite signature, one busy worker at normal speed. It is handled apart, as an *occupied* worker, with no restart.

## Suspicion and blame

Workers now answer the coordinator's heartbeat instead of sending their own. One counter then covers a pause and a cut in either direction, and the
answers arrive together without aligning wall clocks. The same messages carry the cluster clock.

Charging only crashes needs care, because peers often report a crash before its connection closes. The query remembers the unreachable worker, and is charged if
that one's connection closes within 2 s. Uncharged restarts removed the bound on failure: with all pairs cut, 31 queries would each have taken 16
attempts in turn. One streak timer for the cluster restores it.

Left: a coordinator that is paused past its lease can charge its queries a crash, and a stalled disk charges every running execution, suspended ones too.

An independent check of 3d14f4c also found these, which remain: a last attempt can be lost to a crash that another coordinator's query causes (2 of 78
neighbours failed) or a resubmitted one (3 of 61); a store that hangs for 25 s fails the queue, and can use a query's four attempts within a second; and workers that were
paused for 60% of the time on two contended cores kept their weight.

## Results on half of the standard cluster

Commit 3d14f4c, release builds. `varied` at scale 0.1 for 120 s, on 8 workers x **1 thread** x 200 MB on one 8-core virtual machine. Each row is one run beside one without the fault on the
same machine, with 9 or 10 `route_day` in each, so a p95 is the slowest. No client got an error.

| Condition | `route_day` p95, s | Without | Ratio | Answers |
|---|---|---|---|---|
| A worker stopped for 0.9 of each second | 145 | 127 | 1.14 | Unchecked: DuckDB filled the disk |
| Its link at 5.5 MB/s | 147 | 134 | 1.10 | Exact |
| Its disk at 4 MB/s | 129 | 109 | 1.18 | Exact |
| Rolling restart | 148 | 136 | 1.08 | Exact |
| A kill or pause every 30 s for 10 minutes | 209 (24 samples) | 109 to 136, on other machines, for 120 s | 1.5 to 1.9 | Unchecked |
| No fault, against 7eb0671 | 112 (p50 89) | 101 (p50 97) | 1.11 | Unchecked: DuckDB filled the disk |
| `peak`, against 7eb0671 | 61 (39 samples) | 64 | 0.95 | Exact |

- After a pause, a cut and a pairwise cut, the first query ran again after 2.2, 2.3 and 2.7 s. Others that had been running beside it waited for their slots, for up to 20 s.
- Occasional queries: the 7-day join's p95 was 0.74 s against 0.48 s idle, and the lookup's 2.5 s (the slowest of 16) against 0.44 s.
- With clocks an hour apart, p50 was 127 and 79 s and p95 140 and 137 s, from four samples each, which is too few to tell.
