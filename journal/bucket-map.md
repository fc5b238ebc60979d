# Node ids and the bucket map

**Problem.** A partition cache needs each key to return to one worker. The coordinator rotated the worker order for every execution, worker ids were
random for each process, and hash ranges were contiguous, so one lost worker moved 25% to 50% of the keys. Relay groups rotated too.

## The map

Each node has a list of its buckets, in the order in which it got them. It gives up the last ones first, keeps its list while absent, and takes that back on its
return. Quotas follow the D'Hondt method, which never lowers one node's quota when another leaves.

| Option | Result |
|---|---|
| Contiguous ranges; rendezvous hashing | Not built. The first moves too much, and the second leaves the fullest of 400 workers about 45% above the mean |
| Keep absent nodes for a grace period, and lend their buckets in each execution | Not built. A second absence would redistribute the first one's buckets too |
| A returning node takes back all that it held when it left | Right for one restart at a time. With up to 4 of 8 nodes absent in overlapping periods, 1,832 buckets ended on another node: a node took back what it had only borrowed |
| Absent nodes forget every bucket that an earlier-departed node holds after its return | Worse, 7,061: that node also borrows theirs |
| **They forget only those on that node's own list** | 0, for 8, 64 and 100 nodes |

One of 64 nodes moves exactly 256 buckets when it is lost, and a 65th takes 252. Since a return is exact, an absence needs no grace period: the map follows the
registered workers at once. Exclusions and short-lived weights affect only an execution's copy, which the same function derives in 0.05 to 0.5 ms (8 to 1,000 nodes).

The store has one object, and the last writer wins. Versioned objects with conditional create would need collection, for a value that is only a hint.
Two coordinators that lastingly see different workers rewrite it every 30 s, and each still derives the owners for its own view.

## Routing

Sorting the partitions by node id would have put every narrow stage on the same few workers. They still rotate, and an exchange numbers its destinations by node id.

| Routing table in the start message, run-length encoded | Bytes |
|---|---|
| 8 nodes that started together; 400; 1,000 | 44; 2,215; 5,815 |
| 64 nodes that joined one by one, with losses; 1,000 | 3,298; 32,243 |

A worker decodes it into 32 KiB, which the query's slot reserves. The stored map of 1,000 workers had 250 kB.

These runs shared 32 cores with compilers. The new coordinator was built with `opt-level = 1`.

| `route_day` | edab888 | With the map |
|---|---|---|
| Scale 0.02, 8 workers, 10 alternating runs: CPU seconds | 7.65 (7.1 to 8.2) | 7.65 (7.2 to 8.3) |
| Its seconds | 1.03 (0.65 to 1.70) | 1.07 (0.65 to 1.62) |
| Scale 0.001, all stages on 200 workers through relays: sockets of a worker after 1 and 5 queries | 33, 43 | 33, 33 |
| On 1,000 workers, after 1 and 4 queries | 69, 79 | 70, 76 |
| There, CPU seconds of a later query | 27 to 29 | 31 to 34 |
| There, peak RSS of a worker, MB; of the coordinator, MiB | 46; 204 | 53; 299 to 316 |

On 1,000 workers, the result stage has 32, which still rotate and receive directly, which probably explains the remaining growth: after six queries the median worker had 71 sockets, and the fullest 225. The coordinator's extra memory was not traced.
A guess is each connection's copy of the larger start message.

**Bloom filters** relied on contiguous ranges: a shard was one range of words, and its density gave its key count. Scattered buckets would have made every shard as large as the whole
filter. A shard now sends only its occupied runs, and estimates keys word by word. Until it is sent, it can still hold a whole folded filter's memory.

## Copied disks

A file lock separates workers that share a directory. It cannot see a copied disk, and neither would inode numbers or machine ids in a cloned image. So the coordinator
tells the later process to draw a new id, once the duplicate has outlasted a lease. Before that, the earlier one may be its own predecessor on a machine that lost power.

## For the partition cache

- **Files** belong in `node-N/`, under the lock of `control/node.rs`. A copied disk keeps its pieces under a new id, so a piece's identity must not include the node id.
- **Width.** Only a stage on all of an execution's workers follows the map, and only if those are over half of the nodes. `choose_width` may pick 300 of 400, so the planner must
  widen a cached exchange. A query that is retried on fewer workers, or avoids occupied ones, lends the others' buckets.
- **Coverage** can be computed where `build_routing_table` is called, since the owners are fixed there. Send it in runs of buckets, as the table is.
- **Frames name no bucket.** `ExchangeSink` groups rows by destination only. The receiver must hash again to sort them into pieces, as relays already do, and needs each row's source file.
- **Buckets are not a join's partitions.** A bucket is the top 14 bits of the remixed hash, and a radix partition is the top bits of the hash itself. A bucket task can therefore use the hybrid operators unchanged.
- **Slowness.** An execution gives part of a slow worker's buckets to others. With a warm cache that turns a slow worker into a shuffle, so cached stages should probably use the map's weights.
- **Hash version.** A test in `page/src/hash.rs` fixes the buckets of nine keys. Integers of all widths hash alike, but a decimal's hash depends on its scale, so the key's resolved type is part of a piece's identity.
- **Fragmentation.** Nodes that join one by one end with scattered buckets. Coalesce reads by position in the piece's file, not by adjacent bucket numbers.
- **Bucket tasks** must add to `completed_input_count`, or [progress](instruments.md) stands still.
