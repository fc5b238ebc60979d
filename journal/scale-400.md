# Running on 400 and 1,000 workers

`docs/deployment.md` describes the machines and has the final figures. There were two runs of the large cluster.

## The reference

Reading all data once for each key range would have moved 16 x 110 GB. `bench/pieces.py` shuffles once instead: 16 machines of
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

## What remains under load

At scale 1 and 200 MB, the minimum reservations of 25 admitted queries take about half of the pool although only one or two run.
The partial aggregation of `route_day` then gets 26 MiB, is bypassed, and sends 5.3 billion rows instead of about 1.4. A query takes
72 s instead of 30. An exchange's minimum could be charged only from its stage's start, or fewer queries be admitted.

The wide `route_day` has the same weakness alone: its join takes 103 MiB, the partial aggregation passes on all 5.9 billion rows, and
only 58 of 189 GB are spilled by the join. A first try, with the events cached, was stopped unfinished after 150 s.

After a pause and a cut had healed, the next query lost two attempts to failed exchanges within a second. I suspect idle
connections that the other end had closed during the fault. The errors' full text was not kept.

## Coalescing against two-level routing

Frames were a fixed 2 MiB divided by the destinations, so 24 KiB at 400. On these machines a round trip costs each side about
0.5 ms of CPU with 24 KB and 0.8 ms with 96 KB, so they are now a quarter of the pool. In `benches/shuffle.rs` at 400 peers that
gave 75 KiB and 34 ns a row; the earlier 61 ns was on a more loaded machine.

Two-level routing was not built. Two hops among 32 peers are a lower bound on its cost, from the same benchmark with TLS:

| Case | 1,000 peers, direct | 32 peers | Two hops |
|---|---|---|---|
| One query | 78 ns, 27 KiB | 17 ns, 497 KiB | 35 ns |
| One query, with encoding and decoding | 110 ns | 28 ns | 56 ns |
| 31 queries at once | 320 ns, 2.5 KiB | 23 ns, 44 KiB | 46 ns |

At 1,000 small workers it would thus halve the CPU time, at twice the bytes and one more exchange's minimum. It is the
next step for weak scaling: a worker is busy for 18 s at 400 against 5 s at 16, and receives 41,000 packets against 9,000. At 48 GB frames are
full anyway, and only the small pages remain.

## Left as it was

- Hot keys on 16 workers stay below the router's threshold, and cost 1.0 to 1.1 times. Spreading them would read the build side again.
- Each sender broadcasts its hot keys to all workers, which took about 1 s on 400. Gathering them first needs another minimum.
- Each worker still receives the list of all peers, 17 MB for a query on 1,000 workers, or 0.14 s of this network in 39 s.
- Hash partitions are equal, so the slowest of 400 machines ends a query 3 to 6 s after the others. Weighted partitions were not tried.
