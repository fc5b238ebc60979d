# Steps on 400 machines

## The question

An earlier build of this round, whose commits are lost, had two replicas, claimed ranges and codes, but admitted a query on all workers at once. On 400 machines its closed loop had a p95 of 26.8 s,
and the slowest `route_day` of a warm burst waited for admission for 9.3 of its 16.3 s while the machines were 40% to 50% idle.

**Does admission by each worker remove that wait at full size, and what is the next bottleneck?** One machine cannot tell: its workers share their cores, so none is idle while another is slow,
and the exchanges' minimum memory and barriers grow with the number of workers.

## The answer, at 93e9de45

**No.** The tail is gone, but the machines are 60% to 67% idle, and the closed loop's p95 is 33.2 s ([the table](where-the-time-goes.md)). The guess that memory admission caused the wait was mostly wrong:
the timeline had kept that label for a query that was held to be merged.

| Finding | Evidence |
|---|---|
| **Claims wait for round trips** | A lone query claims 20,600 ranges, half of them for hot rows. Its task computes for 0.3 s and takes 1.2. That is about 20 ms for each claim, and the tunnel of the coordinator's machine used a whole core when sampled |
| **Passes run one after another** | Queries wait up to 16 s to share a pass, and most passes still have one to three members |
| Sharing is still needed | With `sharing = off`, bursts took 29 and 37 s instead of 20 and 13, and spilled 112 and 218 GB. A loop of 45 s had a p95 of 60 s |
| **Three coordinators are worse than one** | A loop of 45 s had a p95 of 47 s, and workers were 74% to 92% idle for its first 35 s. Two of the coordinators had run no query before |
| The fills take 87 s | Each worker receives 1,131 MB, where 330 would do for one replica without relays. Tunnel and kernel take 30%, and the machines are 40% idle |

The run held 401 machines for 17 minutes, which cost 114 core-hours.

## The next question

Do fewer claims and overlapping passes fill the idle time? Only separate machines have the round trips and the coordinator's limit on messages.

## The answer, at dff0e6ef

**They fill half of it.** Bursts fell from 13 to 21 s to under 10, but the loop's p95 only from 33 to 26 s. The machines were others, on which a cold query took as long.
The two changes were measured together, apart from a lone query, which only the claims affect: its tasks' input wait fell from 462 to 114 s in total, and its time from 2.3 to 1.8 s.

What stands in the way:

| Finding | Evidence |
|---|---|
| **Too much work for each query** | In the loop, a cached query takes 60 CPU s, and 84 of 160 ran alone. Each worker read 7.5 GB in 76 s. The shared pass on the worker is the remedy |
| Overlapping passes spill | The loop spilled 151 GB, against 1 GB before |
| Merging restarts passes | The slowest `route_day` lost 5.3 s in three attempts, and waited 7 s before them |
| Merges and delivery are slow under load | 3.4 s from the last task to the saved result in that query. Verification and delivery take 2.6 s on average; the clients share the coordinator's machine |
| **Overlap costs others** | In the loop, `depot_day`'s p50 rose from 1.0 to 2.1 s and `route_day`'s from 12.9 to 16.4, while heavy queries rose from 1.6 to 2.2 a second |
| Three coordinators share less | A loop of 40 s had a p95 of 42.5 s, of 8 runs, with the machines only 22% idle |

The run cost 94 core-hours.
