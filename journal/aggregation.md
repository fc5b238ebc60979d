# The aggregation table

**Problem.** The first table had a slot array, a key array and one state vector for each aggregate. That is simple, and we
guessed that the live groups would stay in cache. They do not: the join's lookups flush the second-level cache every few
thousand rows, and `parcel_rollup` has half a million live groups on each worker. Profiles showed 20 ns a row in the
lookup and 3 to 10 ns in each state update, all of it cache misses.

Timings are single runs at scale 0.05 on 8 workers x 2 threads x 256 MiB, on a loaded 32-vCPU AMD EPYC VM.

| Design | `parcel_rollup` | Spilled | `route_day` partial aggregation |
|---|---|---|---|
| One vector for each state; tables take all memory until refused (as in commit 24fdb72) | 95 CPU s, 8.2 s | 490 to 530 MB | 15.6 s, 47 MiB |
| Key and states in one prefetched slot; tables limited to a quarter of the pool once they overflow | 49 CPU s, 3.4 s | 0 | 14.3 s, 24 MiB |

These changes were made together, so their separate gains were not measured:

- One slot for each group: one prefetched line a row instead of four to six. `route_day` gains little, because a
  64-byte slot is dirtied and written back for nearly every row, where the dense vectors shared lines between groups.
- Sums are 64 bits until a bound on their magnitude says that they could overflow. The slot then gains a high word.
  The flag for groups with only NULL input is added the same way.
- Overflowing tables keep their slots when they flush, rather than growing again from nothing.
- At most 64 partitions in a 180 MB pool. An overestimate had chosen 256, leaving 32 rows of a batch for each.

Tables emit in hash order, so each has its own seed: feeding that order to a smaller table with the same hash function
would build one long cluster.

Flushed groups become packed pages of about 11 bytes a group, against 48 in a table. At scale 0.1 the 92 million groups
of `parcel_rollup` spill 430 to 460 MB, down from 2,900 MB.

Not tried: direct indexing for small key ranges, which would keep the popular routes of one day in a few cache lines.

**Refused memory.** Thirty-one queries on their minimum wrote extents of a few kilobytes, and exceeded the limit on the
extent index. A store now rewrites each eight small extents as one.
