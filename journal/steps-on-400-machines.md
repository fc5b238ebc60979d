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
