# Claimed ranges

## The problem

Each worker read exactly the buckets that it owned, so a warm query ran at the pace of its slowest machine. On 400 machines half of the workers finished
`route_day`'s join after 3.5 s of a burst, and the last after 19.6 s. With two replicas of each bucket, another worker can read a slow one's ranges.

## Who knows which pieces a worker has

| Option | Verdict |
|---|---|
| Freeze the replicas at planning | It misses copies and evictions while the query waits |
| Ask the coordinator's directory when the execution starts | Work for each worker and segment under the coordinator's mutex, and the scheduler and its simulation would need the directory |
| **Each task lists its readable buckets in its first claim** | Chosen. It is as fresh as possible, each worker computes its own, and a repeated task sees new copies |

The map only says whose queue a bucket starts in. If no task can read some bucket, the attempt fails once all have made their first claim, and is planned again.
A join with a streamed input keeps fixed owners. Its workers claim too, but list only their own buckets, so there is one loop and one check.

## Which range, and how large

These figures come from a model without latency, with 8 peers for each worker and one range claimed ahead. They are the time over that without a slow worker.
The unit test `a_slow_worker_costs_about_its_share` runs the same model on the real table.

| Help a queue that is this many times as long as one's own | Largest range, of a share | One of 16 at 0.3 | Of 8 at 0.1 | Of 64 at 0.3 | Of 400 at 0.3 |
|---|---|---|---|---|---|
| Only once one's own is empty | 1/32 | 1.13 | 1.15 | 1.13 | 1.22 |
| **2** | **1/32** | 1.08 | 1.16 | 1.06 | 1.14 |
| 1.5 | 1/32 | 1.07 | 1.16 | 1.07 | 1.14 |
| 1 | 1/32 | 1.06 | 1.15 | 1.04 | 1.14 |
| 1.5 | 1/16 | 1.07 | 1.41 | 1.07 | 1.14 |
| The limit | | 1.05 | 1.13 | 1.01 | 1.00 |

- Helping only after one's own queue is empty leaves each of eight peers an eighth of a share. Helping earlier lets the peers' peers help too.
- A factor of 1 is slightly better in the model. It makes equal workers trade ranges all the time, which should cost sequential reads; that was not measured.
- The first two ranges are claimed before anybody knows that a worker is slow. At a tenth of the speed, 2/16 of a share is already the whole query, hence 1/32.
- Later ranges are at most a quarter of what the task would still read at its pace. The pace is its part of all assigned buckets, so the table needs no clock.
- Second replicas at even distances in a ring of 16 split the workers into two groups that could not help each other, and gave 1.12 instead of 1.08.

## How many round trips

At first each range was one claim. On 400 one-core machines a lone warm `route_day`'s task then computed for 0.3 s and took 1.2 s, of which 1.15 s were input wait.
It made 10,318 claims in the ordinary loop and 10,310 in the hot rows' loop, which has a tenth of the work: 52 for each worker, each worth about 6 ms of CPU.
A round trip took about 20 ms, since the coordinator's machine handles about 20,000 messages a second. In bursts the machines were 60 to 67% idle, and the p95 was 33 s.

Now a claim gets an *assignment*, which the worker cuts into ranges. `ClaimSizer` sets its lower bound.

| Lower bound | Verdict |
|---|---|
| A large fraction of what the task would still read | Rejected by calculation. A worker that slows to a tenth while it holds 0.4 of a share takes four times the query |
| A fixed number of rows | Rejected by calculation. The 3 million that 400 workers need are over a third of a share at scale 0.02 on 16 |
| **What the task has read in 80 ms,** up to a quarter of a share | Chosen. A slow worker holds fewer buckets, and a long task keeps assignments of 1/32 |
| **4,096 rows for each partition,** up to a share | Chosen for the first claims, and as a floor. The coordinator's load grows with the partitions. A light loop is one assignment |

These figures are from the unit tests' model on the real table, with 400 partitions and a round trip of 20 ms. The claims include the last, which gets no bucket.

| Loop | Claims for each task | Time |
|---|---|---|
| 0.3 s of work | 7.7 | 0.33 s |
| The same, with one worker at 0.3 | 7.7 | 0.44 s |
| 0.015 s of work | 2.0 | 0.04 s |

In a loop of 4 s, one slow worker costs 1.09 (of 16 at 0.3), 1.18 (of 8 at 0.1) and 1.08 (of 64 at 0.3).

Filling an assignment from several queues gave 7.2 claims, and 0.32 and 0.36 s. It was left out because the simulation's seed 235 with steps then failed the 60 s restart check.
That check blamed a cut between two workers for the preemption of a query that ran on only one of them. Without that change, seed 2366 fails the same check after
`StallDisk`, as the only failure found in seeds 0 to 2366. Its cause is not known.

## What went wrong

- **Rows above a loop had a partitioning.** With claims, a grouping or join by the key above it would have been wrong. Only a partitioned join with one cached input now has one.
- **A join skips its probe input in a range without build rows.** The first row count check took that for damage. A read now reports no count if it skipped a range.
- **Cancelling a range when the claim of the next one fails** would drop rows that had passed a `LIMIT`. The claim's error now waits for the range.
- **A worker whose cache disk had hung still listed its pieces,** and claimed them. It now lists none.
- **DuckDB returned 8,975 rows for `LIMIT 5000`** over a `FULL JOIN`, so the fuzzer computes such counts without a `LIMIT`.

## Hot keys

Spread rows are a loop of their own, and are claimed like any others. Their build rows are an input step, whose broadcast needs every worker. In a plan with steps
the hot loop therefore runs after the ordinary one, when that input has long arrived. This was not measured by itself. A plan that streams keeps it first, since
its exchange starts only when all workers have reached it. Joining spread rows in the ordinary loop's ranges would halve the claims, and is not built.

## Measurements

All used the edit profile on one machine of 32 cores with a load average of 60 to 180, and answers were compared with DuckDB's. They need repeating on a quiet machine.

| Case | Result |
|---|---|
| Warm `route_day` at scale 0.02, 16 workers with 0.3 cores each, one at 0.3 of that. Claims alone, without steps | 1.13 and 1.19 times the time without it, as medians of three. 190 of 758 ranges moved. The stage's median finish was at 1.09 s and its last at 1.68 s; the slow worker still received its share of the groups |
| A warm query of 22 to 24 s on 16 workers with 0.1 cores each, with steps; a kill at 80% | 1.25, and 1.07 times the CPU time. One run |
| The same with a lasting pause | **1.36,** against a goal of 1.3. One run, during which the load rose from 71 to 103 |
| `varied` on 8 workers while a CPU quota moves every 10 s, with steps | 0.95, with no fill and no worker left out; c4c2470c had 3.4 to 4.5. **This flatters it:** other jobs left each worker 0.13 cores, so the quota was about 0.3 of the others' speed, not 0.1 |

The fuzzer found a planted defect, claims in a join with a streamed input, in 4 of 4 histories of 40 steps.

## Open

- An assignment cannot be taken back. A worker that slows to a tenth late in a query can hold two of them for half of the query's time.
- A loop's first claim is sent when the loop starts, so each loop waits for one round trip. The lower bound does not grow with the round trip.
- A worker made 2,800 disk reads in `route_day`, against 1,200 in 0.6.0, probably because of small ranges. This is not measured with assignments.
- `--fault noise` draws a machine's CPU time and its stolen time independently, so its slowest worker has about half of the median speed. The 400 machines had about a third.
- Under noise on 16 workers, half of the tasks commit 2 to 6 s before the last two. A lagging worker might first claim the buckets whose other replica lags too; that is untried.
