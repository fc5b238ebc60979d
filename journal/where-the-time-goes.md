# Where the time goes

The main job at full size: scale 1 on 400 machines of one core, with a cap of 200 MB, TLS and a warm input cache. One machine of 8 cores has the coordinators, the store and the clients.
The tables do not change. The network is a software tunnel on the machines' own cores, and machines differ between runs: a lone cold `route_day` shows by how much.

| `route_day`, s | The limit | Must | c4c2470c | 93e9de45 | dff0e6ef |
|---|---|---|---|---|---|
| p95 in a closed loop of 70 s, with one coordinator | About 2 | 10 | Over 100 | 33.2 | **25.9** |
| The slowest of a warm burst | 1.5 | 8 | 24.2, 24.5, 36.5 | 19.8, 20.6, 12.6 | **8.4, 9.9, 9.2** |
| The same from an empty cache | 6.5 | 40 | 156 | 103 | **78** |
| Alone, warm | 0.5 | 2 | 4.3 | 3.0, 2.5, 2.3 | **1.8, 1.8, 1.8** |
| Alone, cache off | 3 | 10 | 20.0, 21.2 | 20.1 | **19.8** |

**The limit** is an estimate for a median machine. A prototype computes a warm `route_day` in 0.07 to 0.11 s and a burst in 0.4 to 0.8. Their partial groups take 0.06 and 0.2 s on a link of 105 MB/s, and planning and delivery 0.3 and 0.5.
A cold query also decodes for 0.7 s and sends for 1.7. From an empty cache, a burst decodes for 1.1 s, sends for 3.1 and stores for 0.6.

**The method.** Each machine samples `/proc` twice a second, and shares are means of all 400. An idle machine already shows about 6% as tunnel and kernel. Each column describes the slowest `route_day` of one run.

## dff0e6ef: larger claims and overlapping passes

**Under load the machines now mostly work,** so the next gain is less work for each query.

| Seconds | Alone, warm | Warm burst | Closed loop |
|---|---|---|---|
| `route_day` | 1.8 | 9.9 | 24.0, the slowest by the coordinator's clock |
| Its last attempt starts at | 0.1 | 0.8 | 13.7, after three restarts for merges |
| Join and partial aggregation: half, 90%, last | 0.8, 0.9, 0.9 | 5.2, 6.3, 7.8 | 18.4, 18.9, 19.4 |
| Saved | 1.7 | 9.6 | 22.8 |
| Until the join's 90%: computing | 19% | 50% | 46% |
| Sending: network thread; tunnel and kernel | 2%; 11% | 6%; 18% | 6%; 20% |
| On disk; taken by the host | 2%; 2% | 9%; 8% | 8%; 9% |
| Idle | 64% | 8% | 10% |
| Idle, over the whole run | 64% | 32% | 29% |
| Why the last was last | A slow processor: 0.35 CPU s against 0.30 | More computing: 3.4 CPU s against 3.1, and hardly idle | Its host took 0.8 s against 0.5, and it was hardly idle |

The first column's shares are for its whole run, which is too short for the sampler. The loop's p95 is of only 20 runs, whose p50 is 16.4 s. `depot_day` had a p50 of 2.1 s and a maximum of 4.2, of 141.
No query was retried for a fault, and no worker passed 185 MB. Of 621 queries, 104 were compared with DuckDB on 10 routes, and were exact. The 173 that had also run at 93e9de45 had equal digests.

## 93e9de45: replicas, claimed ranges, steps and codes

| Seconds | Alone, cache off | Alone, warm | Warm burst | Closed loop | Burst from an empty cache |
|---|---|---|---|---|---|
| `route_day` | 20.1 | 2.3 | 19.8 | 33.3 | 103.3 |
| It starts at | 0.4 | 0.1 | **16.6**, held for sharing | **29.3**, queued and then held | **96.0**, after the fills |
| Join and partial aggregation: half, 90%, last | 18.7, 18.8, 19.1 | 1.3, 1.4, 1.5 | 18.6, 18.7, 18.9 | 30.9, 31.0, 31.2 | 99.2, 99.4, 99.6 |
| Saved | 19.5 | 2.1 | 19.4 | 32.7 | 102.5 |
| Until the join's 90%: computing | 9% | 23% | 16% | 27% | 42% |
| Sending: network thread; tunnel and kernel | 7%; 35% | 3%; 10% | 2%; 10% | 4%; 16% | 3%; 13% |
| On disk; taken by the host | 1%; 11% | 6%; 1% | 5%; 1% | 7%; 2% | 7%; 3% |
| Idle | 37% | 58% | 68% | 44% | 32% |
| Idle, over the whole run | 41% | 71% | 67% | 60% | 40% |
| Why the last was last | A slow processor, of which its host took twice the median | Not examined | A slow processor: 0.62 CPU s against 0.34 | Not examined | A slow processor: 1.9 CPU s against 1.5 |

The tail is now 0.1 to 0.3 s, and no warm run refilled the cache or retried a query. `depot_day` had a p50 of 1.0 s and a maximum of 2.5 in the loop, of 203. No worker passed 185 MB.
Of 746 queries, 154 were compared with DuckDB on 10 routes, and were exact. The 99 that ran more than once had equal digests. One met its timeout, with `sharing = off`.
[The run's journal](steps-on-400-machines.md) has the causes of the waits.

## c4c2470c

| Seconds | Alone, cache off | Alone, warm | Warm burst | Burst from an empty cache |
|---|---|---|---|---|
| `route_day` | 21.2 | 4.3 | 24.2 | 156 |
| It starts at | 0.2 | 0.1 | 1.2 | 63 |
| Join and partial aggregation: half, 90%, last | 18.3, 18.8, 19.3 | 1.2, 1.9, 3.6 | **3.5, 7.0, 19.6** | 142.8, 143.7, 146.3 |
| Saved | 20.4 | 4.2 | 23.8 | 155.4 |
| Until the join's 90%: computing | 13% | 37% | 58% | 13% |
| Sending: network thread; tunnel and kernel | 5%; 20% | 2%; 11% | 3%; 8% | 9%; 29% |
| On disk; taken by the host | 0%; 14% | 4%; 9% | 5%; 6% | 1%; 15% |
| Idle | 48% | 38% | 20% | 32% |
| Idle, over the whole run | 52% | 65% | 57% | 35% |
| Why the last was last | Its host took 10.2 s, against 2.1 | Its host took 2.0 s, against 0.2 | A slow processor: 10.7 CPU s against 5.2 | Its host took 19.4 s, against 6.5 |

Slow workers were left out 37 times in 14 minutes, and each such change refilled the cache. [An earlier table](where-the-time-goes-on-one-machine.md) is for one machine.
