# Running on 400 and 1,000 workers

`docs/deployment.md` describes the machines and has the final figures. There were three runs of the large cluster. The sections up to
"What remained" describe the first two.

## The reference

Reading all data once for each key range would have moved 16 x 110 GB. `tools/bench/partitioned_reference.py` shuffles once instead: 16 machines of
8 cores generated, partitioned and evaluated scale 1 with DuckDB in about 7 minutes. Only the digests are kept, since the files
depend only on scale and seed. A test compares the pieces with DuckDB on the whole at a small scale.

## Connection set-up was not the problem

On one overloaded host, 1,000 workers had needed four attempts. On 400 machines the first all-to-all query, with TLS, needed
one, in both runs. No query was retried on 192 workers that shared 16 cores. I conclude that the earlier failures were starvation.

## 31 queries collapsed

At scale 0.25 on 1,000 workers, 8 of 31 queries had finished after 250 s, the network carried packets of about 2 KB, and single
queries had spilled up to 21 GB. I reproduced it with 192 workers on 16 machines at scale 0.04. Four causes, in the order found:

| Cause | Change | Seen afterwards, on 192 workers |
|---|---|---|
| The slow-disk check fired 4 times on healthy disks and restarted every query: an access's time included the wait for a CPU | Subtract the thread's run-queue delay | No verdict in 250 s, with 12 workers a core |
| The timer for partial frames emptied every slot, after which none filled before it fired again | Partial frames leave only below a `LIMIT`, at doubling periods | |
| Plans ignored up to 14 MB of frames for each exchange | Count them | With all three: still 7 of 31 after 249 s, 20 GB spilled |
| Task CPU time is wall time, and rows cost more in wide stages. Each running query passed 8 times its estimate, was demoted behind those that had not started, and spilled | The factor grows with width. Waiting queries also poll less often | 15 of 31 after 110 s, 0.04 GB spilled |

The first three were built together, and the demotion was the one that mattered. I had expected the timer's fix to speed up a
lone `route_day` on 400 workers, and it barely did: 34.7 and 33.6 s before; 32.5 and 30.3 s after, on other machines and with other
changes. In the last run on 192 workers, 8 of them had failed to start; their logs were not kept. The 1,000 workers
were run again only at scale 0.04.

## What remained after the second run

`route_day` took 30 s warm and never finished cold. In the mix with faults, 2 of 13 finished, 72 s apart, before I cancelled the rest. The
third run had the changes below and those of `wide-exchanges.md` together, so only the small runs separate their gains.

| `route_day` on 400 workers | Second run | Third run |
|---|---|---|
| Cold | unfinished at 160 s | 43 s |
| Warm | 47.7, 32.5, 30.3 s | 18.5, 20.3, 19.3 s |
| Throughput of a worker, against 16 | 26% | 35% |
| Wide | 328 s in three attempts, 189 GB spilled | 94 s with most events cached, 84 GB |
| 31 queries with faults | 11 done after 288 s | all done after 407 s |

### Minimums of waiting queries

The minimum reservations of 25 admitted queries took half of the pool although only one or two ran. The partial aggregation of
`route_day` then got 26 MiB, was bypassed, and sent 5.3 billion rows instead of about 1.4.

| Option | Verdict |
|---|---|
| Admit fewer queries | Tickets are first come, first served, so medium queries would queue behind every long one. Not built |
| Charge an exchange from its stage's start | Each stage would gain a wait for memory while its query holds state. Not built |
| Admit as before, but start the attempt on a worker only when it is next in line | Chosen. Admission still guarantees the minimum, and nothing is sent to a worker that has not started |

A wide query cannot begin until all its workers have started it, so two long narrow queries on one worker could hold it up. Queries
therefore still start at once while all minimums are under 1/16 of the pool, which at a large cap is always.

Its own gain is small where I could isolate it. On 16 machines, with relays forced to enlarge the minimums, one run of the mix took
150 s against 160 s. It spilled 5.5 against 3.7 GB, and `depot_week` took 17 against 4 s, with colder caches; I did not find out why. On 400
the mix now takes 351 s, where 13 lone `route_day` would take 250 s.

### S3

Distributed MinIO moved each delivered byte five times (`input-cache.md`). Standalone servers behind a proxy that routes by file name move
it once. Running one beside each worker needs no further cores, where the 64 servers had 128, and costs a machine 5 CPU seconds in a cold
`route_day`. It is why the cold run now finishes. It also mixes the two roles' CPU time, and the machines with faults had to hold no data.

Workers now also halve their open requests while the mean latency exceeds 2 s, and continue a request that times out. A mean over a second,
rather than each slow request, keeps S3's ordinary tail from lowering the limit. The stall check used to time one block, so a
slow store restarted every query; it now times the absence of any byte. These are tested against a mock server and a throttled MinIO.
I did not record whether the limit ever fell on the 400 machines, so backing off has not been seen at size.

### Stale connections

After a pause and a cut had healed, the next query had lost two attempts. One end times a connection out during the fault, and the
other, which is idle, learns of it only from the reset that answers its next announcement. Keepalives would cost 200 packets a second with
1,000 peers, and pings on rejoining cover one direction only. Unanswered announcements on a connection that has been idle for 5 s are now
repeated once. The cause is inferred, since the errors were not kept. With the change, no query lost a further attempt after healing, on
16 or on 400 workers.

### Workers that did not restart

I reproduced this on all of 16 workers: "Address already in use". After `kill -9`, the main thread is a zombie while other threads still
hold the listening socket, and my script took the zombie for the end of the process. Waiting for the last thread fixed it. The worker is unchanged.

### Coalescing

Frames were a fixed 2 MiB divided by the destinations, so 24 KiB at 400. On these machines a round trip costs each side about
0.5 ms of CPU with 24 KB and 0.8 ms with 96 KB, so they became a share of the pool. Two hops among 32 peers then promised half the CPU time
of 1,000 direct peers, which led to `wide-exchanges.md`. On 399 workers, for each machine:

| `route_day` | Seconds | Busy seconds | MB | Packets |
|---|---|---|---|---|
| Direct, one run | 27.6 | 16.2 | 316 | 25,800 |
| The planner's choice | 18.2, 20.6 | 11.7 | 289 | 16,400 |
| All through relays; the counts are of the second run | 23.7, 18.7 | 10.1 | 383 | 13,300 |
| The planner's choice at 500 MB | 14.6, 15.0 | 9.1 | 251 | 12,600 |

The join without aggregation took 13.3 s direct, 11.2 s by choice and 12.8 s through relays.

## What remains

- Weak scaling is 35% to 47%, against a target of 70%. In a run of 20 s, the machines were 60% idle for the first 4 s, while 900 splits of the
  build side went to 400 workers. Most were saturated for the next 4 s, ever fewer for 8 s, and all nearly idle for the last 4 s. I did not
  find what that tail waits for: the run's `EXPLAIN ANALYZE` and query histories were not kept. Even with no idle time it would be 42%.
- Hash partitions are equal, and the slowest machine is busy for twice as long as the fastest. Weighted partitions were not tried.
- The wide `route_day` leaves its partial aggregation no memory, and sends 7 times the packets.
- `depot_day` takes over 10 s in the first moments of the mix. Cold reads are part of it, but it was also slow in the second mix.
- Waiting queries lose an attempt with each fault. Three faults used three of their four.
- Hot keys on 16 workers stay below the router's threshold, and cost 1.0 to 1.1 times. Spreading them would read the build side again.
- Each worker still receives the list of all peers, 17 MB for a query on 1,000 workers, or 0.14 s of a coordinator's network. Sending
  differences would put membership state on every control connection, for under 1% of such a query's time.
