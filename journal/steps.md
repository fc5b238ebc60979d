# Steps: tasks, retained outputs and resumption

## The problem

On 400 machines, with replicas and claimed ranges but gang admission, a burst's slowest `route_day` spent 9.3 of 16.3 s "waiting for worker memory" while machines
were 40 to 50% idle, and the barriers after the bucket loop took 0.7 to 1.7 s. Any fault restarted every query.

That wait reason had several causes, since the timeline kept the text from the request:

- An execution claimed its estimated memory on all workers until its slowest worker and its merge had ended.
- A query with all its slots was held, to be merged, behind any compatible execution that was reading, also a streaming one that left the CPUs idle.
- Four such requests kept all later queries in the fair queue.

The timeline now shows a hold as a span of its own.

## Options

| Design | Outcome |
|---|---|
| Tasks and merge as separate executions | Not built. Every query would pay a second gang round trip and decode its plan twice. To start the merge as outputs commit, a query would be in two executions at once |
| Waves (8f59a528) | Not ported: each ends with its slowest worker |
| **One execution with three steps, and a successor after a fault** | Chosen. The gang grants only the minimum, 0.6 to 3 MiB on 16 workers. Members, metrics and EXPLAIN keep their stage numbers |
| Second tasks within the interrupted execution | Not built. Its exchanges still name the lost worker, and listings and result parts need new names, all of which a new execution has |

The cut is a pass over finished stages, so merged plans get it too. A merge's partitions are a permutation that is chosen at the first commit, by the buckets that each
worker has claimed; its outboxes are reserved at the start and opened then.

**Plans still merge.** Two bursts on 16 workers at scale 0.05 took 117 and 164 CPU seconds, and 417 and 389 with `sharing = off`, before the kernels on codes.
A shared pass on the worker can replace merging later: a task is a stage with loops and no exchange, and claims already travel in batches.

## Measurements

16 workers of one thread and 200 MB at scale 0.02, each with a quota of 0.3 cores times the speeds of `--fault noise`. The two clusters ran in turn, with the `edit` profile, on a machine with the
load given. *Streaming* is the first build with the cut disabled. Six answers of a burst were checked in each series. **The load makes differences under about 15% meaningless.**

| Seconds | Streaming, load 70 to 110 | Steps, first build | Streaming, load 140 to 250 | Steps, with the boost of queued tasks |
|---|---|---|---|---|
| A burst's slowest `route_day` | 6.7, 9.0, 10.0 | 10.4, 9.5, 8.8 | 13.8, 13.1, 12.5 | 10.0, 10.9, 11.9 |
| The whole burst | 14.5, 15.1, 15.0 | 14.3, 13.6, 12.7 | 16.6, 17.0, 18.4 | 19.7, 15.1, 17.8 |
| A lone `route_day`, median of 9 | 2.08 | 1.91 | 2.64 | 2.35 |
| `route_day` in a closed loop, p50 and maximum of about 15 | 12.9, 16.5 | 12.6, 14.3 | 15.8, 19.7 | 13.9, 20.7 |
| A lone `depot_day`, p50 in ms | 39, 26, 35 | 40, 34, 33 | 40, 34, 35 | 40, 44, 38 |

Sixteen workers wait little for admission, so this shows mainly that spooling costs nothing measurable. The gain on 400 machines, each change's own gain, and the time of a
kill at 80% were not measured here. The simulation shows by row counts that a fault repeats exactly the faulty worker's ranges.

## Wrong guesses

- The first boost was a flag of each new task, counted in held time. A task that was queued when the others committed stayed behind the more urgent one, and a throttled worker
  used up its boost without computing. It is now a budget of CPU time for each stage, which the queue reads when it ranks.
- "Tasks never wait behind a streaming execution" was a livelock, which the simulation found at its 1,383rd seed: a leader with tasks yielded to a streaming unit, was not held by it, and led the same merge again.
- A preemption during fencing first discarded the restart's deadline. A task's estimate first omitted the aggregations of a merged plan's subscribers.

## What stands in the way

- **The tail of the tasks.** In a burst under noise, half of the workers commit 2 to 6 s before the last two, with or without steps. The likely cause, not verified, is the buckets whose two replicas
  both lag: a slow worker first reads its own queue, most of which its fast peers could take. It should prefer the buckets whose other replica lags too.
- The input step is still a barrier, and a fault during it restarts the query. So does any fault if hot keys' rows were exchanged by hash, and a damaged piece.
- A paused worker delays an execution's start until it counts as silent, since the minimum is still granted by a gang. A fault waits 2 s for silence, not 1 s.
- A task commits only at its end, not every 30 s. The planner limits the spool by the pool, not by the spill quota; beyond that, the query runs again without the cache.
- Plans with fixed readers, or with a Bloom filter from a later join, stream. A merged plan streams if one member must.
- After a resumption, `EXPLAIN ANALYZE` has the operators' figures of the last attempt only.
- The simulation's seeds with steps pass up to 2,365. The next one fails the 60 s check for a query that was preempted during a disk stall of 5 s, which no worker had reported.
