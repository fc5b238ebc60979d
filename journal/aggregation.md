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
