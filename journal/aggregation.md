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

The sections up to [Shared, packed direct tables](#shared-packed-direct-tables) describe designs that it and the later ones replaced.

## Direct tables

`route_day` has 720,000 groups but only about 24,000 live ones, since its input arrives in time order. Hashing them took 19 ns a row,
from collisions and from 64-byte slots spread over 4 MB. A fixed array for all groups would take 29 MB a lane.

The key is instead the low bits of each column: 12 of the route and 5 of the day. Any 32 consecutive days have distinct keys, so the
range can drift without moving a group, and the table is flushed about once for each 26 days. The lookup fell from 19 to 3.2 ns, and
the whole query from 99 to 80 CPU s in adjacent runs.

## Rows that do not collapse

`depot_week` has 22 million groups in 23 million rows. Its tables grew by doubling until they filled the pool, were flushed, and were
merged in 11 MB tables, so each row missed the cache three times. Now tables are bypassed once they pass 8 MB without halving their
input, and partitions are sized for 25,000 groups instead of 200,000. With block copies of strings in pages, which were part of the same
change, the query went from 1.0 to 0.45 s.

Early on, `parcel_rollup` looks the same, although it later collapses sixfold. Bypassing for a third of the free memory regardless of the
estimate doubled its spill, from 480 to 920 MB, and gained nothing. So the bypass needs an estimate that the input fits, except for string
keys: `top_customers`, whose estimate is seven times too high, went from 22 to 19.5 CPU s with it.

`parcel_rollup` still spends 32 ns a row in the lookup. 43% of that was in probe chains beyond the prefetched line, and prefetching two more
lines for the rows that miss took it from 39 ns. Not built: buffering rows by partition, which by arithmetic saves 10 of the query's 100 ns a row.

## Fewer passes and fewer branches

The method is that of [the join table](join-table.md#another-processor-and-a-finer-method).

Each aggregate made its own pass over a block, at 1.0 to 1.3 ns a row. Counts, narrow sums and integer extremes all reduce to an addition or an unsigned
maximum of one word, for which 0 is neutral, so that NULL needs no branch either. Four adjacent words now take one vector operation.

| Change | Effect by itself | Kept |
|---|---|---|
| One update for up to four words | `route_day`'s updates 1,780 to 1,110 ms, 2.2% of the query | yes |
| Probing in rounds without branches | `parcel_rollup`'s lookup 5,030 to 4,510 ms, 3% of the query | yes |
| A load of at most a half instead of two thirds | lookup 10% less, but more flushes: total unchanged | no |
| One prefetched line in each round instead of two | lookup 20% slower | no |
| Three lines in each round; or two in the first round as well | lookup 8% and 36% slower | no |

We had expected mispredicted branches to be half of the lookup, since half of its samples were in the probe loop. The last three rows show that it is
bound by the lines that it moves. Only buffering rows by partition would reduce those.

**Refused memory.** Thirty-one queries on their minimum wrote extents of a few kilobytes, and exceeded the limit on the
extent index. A store now rewrites each eight small extents as one.

## Shared, packed direct tables

**Problem.** Each lane had its own table of 64-byte slots. On 8 threads `route_day` sent 10 rows for each group and worker. A direct
table held only 32 days, so input in random order, as on 400 workers, was barely aggregated. Text keys were always hashed.

| Choice | Rejected alternative |
|---|---|
| States are bit-packed by their observed ranges. A guard bit on each sum sends a full slot on as an extra row | Widening all slots for the hottest group: by arithmetic, `count` and one `sum` and `max` would take 16 bytes instead of 8 |
| Segments of 256 slots, allocated once about 32 of their groups have occurred | One array: growth needs two copies, and a key with a few rare values multiplies its size |
| One table in shards, which lanes lock for a batch. Up to 64 segments, each lane has its own | Atomic additions, and a copy for each contending lane. Neither was built: the first moves a cache line for each row, and the second multiplies memory |
| Idle segments are evicted if memory is short and the table exceeds its part of a tenth of the pool | Evicting them whenever memory is short: each round of a spilling join then sent every group again, 2.4 times in all |
| A dictionary compares each row with up to 16 values in vectors | Hashing each row's view: 2.5 ns against 0.8 |

`cargo run --release -p plimsoll-operators --example measure_aggregation` pushes 30 million rows on one thread. These are the best
of a few runs on a 32-vCPU AMD EPYC VM at a load average of 40 to 60, where runs differ by up to a factor of two.

| Keys, with a count, two sums and a maximum | Before: ns a row | Rows out | KiB | After: ns | Rows out | KiB |
|---|---|---|---|---|---|---|
| Route and day, in order | 5.2 | 720,000 | 5,120 | 3.8 | 720,000 | 11,601 |
| The same on 8 threads | | 3,025,554 | 40,960 | | 746,132 | 11,756 |
| Route and day, in random order | 2.8 | 29,971,757 | 5,632 | 6.1 | 800,243 | 11,801 |
| Route, day and a bit mask of 14 values | 18.9 | 1,297,396 | 5,632 | 7.2 | 1,310,540 | 27,403 |
| Route and one of 6 strings | 23.6 | 24,000 | 5,640 | 4.2 | 24,000 | 397 |
| None | 7.2 | 1 | 0 | 3.2 | 1 | 6 |
| One of 6 strings, with a count and a float sum | 28.6 | 6 | 293 | 6.3 | 294 | 27 |

The floor for the update, `table[key] += value` in the first-level cache, is 0.7 ns on that machine. Ours takes 1.7 to 2.3 ns, and finding
ranges and packing take 1 ns more. On 8 threads the update takes 3.9 ns, since lines move between cores, and partitioning adds about 2.

| Kernel change | Effect by itself | Kept |
|---|---|---|
| A first pass that stores and prefetches each slot's address | Random order 16 to 5 ns, but cached tables 50% slower | no |
| A prefetch pass only if a batch's slots are scattered | The same gain, without that loss | yes |
| Prefetching for writing, and spinning 30 microseconds for a shard | 8 threads: 13% to 37% less time in `push` | yes |
| Prefetching whenever lanes share the table | `route_day` on 2 threads: updates 8.9 to 3.8 ns. The isolated benchmark had hidden the lines that move between cores | yes |
| Four shards for 2 lanes, instead of one lock | 6% more time in the operator | no |
| Dictionaries of 512 KiB instead of 64, for 3,000 strings of 83 bytes | 361 to 340 ms: each row is still hashed and compared | no |

| `route_day` | Partial rows over groups x workers | Partial memory a worker | Final aggregation's CPU |
|---|---|---|---|
| 2 workers x 8 threads x 1 GiB, scale 0.05 | 10.1 to 1.03 | 40 to 12 MiB | 2,885 to 182 ms |
| 4 workers x 1 thread x 200 MB, scale 0.01 shuffled | 15.6 to 1.11 | 40 to 12 MiB | 1,953 to 179 ms |

Hash tables in a partial aggregation are shared too, and are used while under 55% of recent rows have a new key. A rule on the total
reduction would first bypass 1.6 rows for each group; this one bypasses 0.6. It loses where the share never falls further:
`parcel_rollup` on 2 workers halved its rows at a higher cost than sending them. So the limit is 18% once the keys have proved many.
Limiting only their slots failed: with interned keys and tables being emitted they filled the pool, and the complete aggregation spilled 517 MB in tiny writes.

## Buffers instead of large tables

A lookup in the complete aggregation's large tables took 30 to 33 ns. Rows now wait packed, about 11 bytes each, and a partition is
aggregated when memory is short. That collapses as many rows as a table of the same bytes, and needs no row estimate.

| Change | Effect by itself |
|---|---|
| Buffers that take all free memory | 60 to 160 MB spilled where nothing had, because the pages were left no room |
| Buffers of at most a third of the pool | `parcel_rollup`'s lookups 33 to 22 ns for each input row, and the query 6% to 11% less CPU |
| Slots in arrival order, behind an index of 4-byte entries at a load of a third | Lookups 25 to 17 ns. Emitting needs no scan of empty slots |
| One branch instead of two in the probe, so that "new or not" takes none | 17 to 14 ns |
| Keys of up to 39 bytes in the slot, measured together with the buffers | `string_rollup` 25 to 12 CPU s |

## Float sums, and several DISTINCT arguments

Ten `stddev` of 500,000 rows in 50,000 groups took 4.4 CPU s, against DuckDB's 0.21 to 0.35. A 116-bit sum in the slot, and rounding in 256-bit
integers instead of allocated ones, made that 1.5 s. Most of the rest was serializing and merging partial sums, so terms are now sent as they
are unless 7 of 8 would be removed: 0.6 to 0.7 s. An exact variance adds three terms a row, where DuckDB's rounded one updates a single state.

Ten `count(DISTINCT)` made ten copies of ten key columns. With an index and one column for each type they take 0.12 s instead of 1.9, and DuckDB 0.25.
