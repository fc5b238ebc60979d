# Exchanges among hundreds of workers

## Problem

On 400 one-core machines a worker was busy for 18 s in `route_day`, against 5 s on 16, and received 41,000 packets against 9,000
(`scale-400.md`). That network costs about 0.25 ms of CPU a packet, and 5 ms a MB at each end. Packets were thus about 10 s and
bytes 3 s. At an MTU of 60,000, the 300 MB need 5,000 data packets and half as many ACKs.

All figures below are from one machine: `bench.scale` with TLS, in a network namespace with that MTU, on 16 virtual cores that
other jobs loaded heavily. Packet counts repeat within about 10% and rise with load, because more ACKs time out. CPU times
compare only between adjacent runs. None of this was measured on separate machines; `docs/deployment.md` has what was.

## Packets for each frame

A frame of 69 KiB cost about 7 packets: announcement, grant, two or three of data, often an acknowledgement, and TCP's ACKs. To see
this with few processes I ran 64 workers at scale 0.05 with frames reduced to about 70 KiB. Each change alone:

| Change | Packets a worker | Without it |
|---|---|---|
| rustls buffers a whole frame. Its default of 64 KiB cut each write into a full packet and a short one | 6,356 | 7,306 |
| An empty send queue (`TIOCOUTQ`) acknowledges frames. With hundreds of peers, acknowledgements that waited for other messages filled half of the budget, so frames requested their own | 6,854 | 7,306 |
| An announcement is answered with one for the opposite direction, if that slot is half full | 6,598 | 7,306 |
| The same with each grant, from a third of a frame (kept) | 6,842 | 8,323 |
| All three | 5,852 | 7,913 |
| Frames twice as large, after all three | 3,899 | 5,543 |

The pairs in the fourth and fifth rows ran simultaneously. In a packet trace, two frames in opposite directions take 8 packets while both
workers produce at equal rates. I had expected half as many packets; processes that share cores run in bursts, so the opposite slot
is often empty.

Frame size is the strongest lever, but costs memory. Frames went from a quarter of the pool to a third, which is what the aggregation's
exchange no longer needs once it has relays.

Not built: frames without a grant. If the sender keeps a frame until it is accepted, the acceptance costs what the grant did. If it
does not, 400 senders can put 37 MB into the sockets of a paused receiver, whose allowance is 8 MB.

On 8 workers of 2 threads at scale 0.05, old and new binaries ran simultaneously, in two series of 12 queries: 26.6 against 27.1 CPU
seconds, and 24.6 against 24.4.

## Two-level routing against coalescing

The relay is a stage that the planner inserts, not a feature of the transport. Credit, row counts, failure detection and the
deadlock argument therefore apply unchanged. It decodes and encodes again. Forwarding packed pages would save that, but would keep pages
of 20 to 40 rows, with 10% to 30% of headers, and could not merge groups. Without the codec, `benches/shuffle.rs` spends 17 ns of user time a
row on 400 peers; with it, 8 ns on 8 peers. So small pages cost more than a second encoding, and forwarding was not built.

| Case | Direct | Relays |
|---|---|---|
| `shuffle.rs` with codec and TLS, 400 peers against two hops of 20 | 40 ns a row | 39 ns |
| The same, 1,000 peers against two hops of 32 | 83 ns | 36 ns |
| `route_day`, 64 workers, scale 0.05, frames of 70 KiB | 5,543 packets, 72 MB, 60 CPU s | 3,265 packets, 111 MB, 59 s |
| `route_day`, 100 workers, scale 0.01 | 1,220 packets, 10 MB, 21 s | 660 packets, 17 MB, 18 s |
| 31 queries at once, the same cluster | 16,400 packets, 112 MB, 221 s | 9,800 packets, 187 MB, 199 s |
| `route_day`, 400 workers, scale 0.1 | 7,497 packets, 38 MB, 236 s | 1,849 packets, 46 MB, 117 s |
| The same under more load | 8,676 packets, 389 s | 1,969 packets, 190 s |

Both win somewhere, so `planner/src/traffic.rs` chooses. A frame is priced at 150 microseconds and a relayed byte at about 2.5 ns, so for
bulk data relays win below frames of about 48 KiB. The tunnel's costs put the same point at about 46 KiB. At scale 1 on 400 small workers,
the probe side therefore stays direct.

My first model summed the cost over all workers. It kept the build side direct at scale 0.1, where 90 senders have 400 destinations: 211 and 212
CPU seconds, against 186 and 186 with relays. The model now prices the busiest workers.

On 64 workers, relays merged 81.5 million partial groups into 7.4 million. One direct run on 400 workers was retried, after a handshake
timed out at a load average of 400; relays open a tenth of the connections.

Each relay stage adds two round trips through the coordinator, and about 190 KiB of minimum reservation. Starting relays together with their
producers would save one of them, but workers rely on nobody sending before they have opened an input.

## The hot-key plan's own gain

`route_day` on 100 workers at scale 0.05, direct, with the plan switched off in a temporary build. Two runs each:

| Plan | Busiest worker, CPU s | All workers, CPU s | Packets a worker |
|---|---|---|---|
| With hot keys | 0.83, 0.92 | 73, 77 | 3,140 |
| Without | 1.28, 1.38 | 71, 72 | 3,040 |

It costs 5% in all, and takes a third off the busiest worker, which otherwise receives 6 times its share of rows. On 400 machines at scale 1
that worker would receive 3 GB, or 25 s of its network; this was not run.

## What remains

- Partial aggregation collapses less because workers drift apart in the list of splits, so that the join sees all days at once. With the
  list shuffled within half of its length, 40 workers at scale 0.1 sent 108 million rows where 29 million are possible, and the partial
  aggregation took more time than the join. Its direct table would need 48 MiB. A cap of 400 MB admits that, and still sent 82 million.
- The probe side's 160 MB a worker need about 12,000 packets at a cap of 200 MB, three times the minimum.
- I estimate 17,000 packets and 11 to 12 busy seconds a worker on the 400 machines, or about 40% of the throughput at 16. The target is 70%.
