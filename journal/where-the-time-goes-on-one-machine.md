# Where the time went on one machine, before 0.6.0

`route_day` at 939f0436, by `python -m bench.phases`: 600 million events and 90 million parcels, a cap of 200 MB, and no partition cache. Each figure is the median of three runs on new
clusters, and every answer equalled DuckDB's.

**This is not the full size.** No cluster was available, so it is a tenth of Kobalt's rows on one otherwise idle VM of 32 AMD EPYC vCPUs, with the files in the page cache and loopback as the network.
The 400 workers share those cores, so that column shows what width costs in work, and not how 400 machines behave. [Deployment](../docs/deployment.md) has the earlier runs on separate machines.

| | 16 workers x 2 threads | 400 workers x 1 thread |
|---|---|---|
| **Time on the workers** | **2.93 s** (2.90 to 2.99) | **6.36 s** (6.28 to 6.38) |
| Planning; saving and verifying; delivery | 0.01; 0.01; 0.32 s | 0.01; 0.01; 0.36 s |
| **The limit** | 1.13 s | 1.13 s |
| Time over the limit | 2.6 | 5.6 |
| Shuffle of the parcels ends: half, 90%, last | 0.28, 0.30, 0.30 s | Scan 0.38, 0.44, 0.44 s; relay 0.59, 0.61, 0.61 s |
| Shuffle of the events ends | 2.79, 2.84, 2.84 s | Scan 2.75, 3.68, 4.15 s; relay 4.73, 4.94, 4.96 s |
| Join and partial aggregation end | 2.89, 2.91, 2.91 s | 5.77, 6.12, 6.18 s; relay 6.30, 6.34, 6.34 s |
| Final aggregation ends | 2.94, 2.94, 2.94 s | 6.38, 6.38, 6.38 s |
| The longest tail, from 90% to the last | Under the poll's 0.02 s | 0.41 s, in the scan of the events |
| Until 90%, a worker is computing or runnable | 96% | 47% |
| Otherwise sending | 2% | 16% |
| Otherwise on disk | 0% | 5% |
| Otherwise waiting for other workers | 3% | 32% |
| CPU seconds: computing; network threads | 71.6; 10.0 | 130.9; 63.8 |
| Share of the 32 cores that this uses | 87% | 96% |
| Seconds that threads waited for a core | 28 | 3,594 |
| Sent between workers | 6.6 GB | 15.0 GB |
| Why the last was last | No reason stands out: its CPU time was within 5% of the median | It waited for a core. In that scan its CPU time was 0.85 to 1.13 of the median, so it had no more work. No fault occurred |

**How the limit is counted.** Two queries that only decode the same columns took 0.82 s on the 16 workers. Moving each row once cost 10.0 CPU seconds, which is 0.31 s of 32 cores. The limit is their sum, and counts nothing for hashing,
joining or grouping. It uses this engine's own decoder and transport, so it is an estimate, and no proof of what the hardware could do.

**How the rest is measured.** The coordinator's timeline has the half and the last, and a poll of it the 90%. Thread states are sampled from `/proc`, about 780 times in a run of 16 workers and 380 in one of 400. A worker counts
in the first of the four rows that applies. CPU times cover the whole query. The stages were named from their traffic. Single requests and loads of many queries were not measured.

**What it shows.** The machine is busy, and the tail is short, so workers need less to do. On 16 workers, 88% of the CPU time is computation, most of the time passing in the events' shuffle. On 400, relays send each row twice,
network threads take 6.4 times the CPU time, and computation 1.8 times. A worker that waits for others there is waiting for their cores. No speed work followed, since the plan for this round is still bugs.
