# Run-time filters

Times are on a shared machine whose load changed them by up to 30%, with the compared binaries alternating.

## Problem

A selective join read, decoded and sent its whole probe input, and a scalar subquery or a calendar table pruned nothing.
Such queries took 3 to 15 times DuckDB's CPU time.

## Decisions

**Filters are derived from the finished plan,** so they pass relays and hot-key branches, and stop at whatever has several
consumers. The cost model only anticipates them when it chooses a join's order, build side and distribution.

**Bounds and value lists are compared only with statistics.** As conjuncts they would cost a comparison for each row, mostly
in vain. They are collected only for clustered columns, so `route_day` has no filter at all.

**A key's word in the Bloom filter is chosen as its worker is.** A partition's keys then fill one range of words, and each
worker receives the filter's size once. The alternative, one filter for each partition, would make the scan repeat the
exchange's routing, and any difference, as for hot keys or weights, would lose rows. Shards combined by OR cannot.

**The filter starts large and is folded,** because the distinct keys are unknown until the build ends: TPC-H 18 expects
18 million and has 624. At 6 bytes for each estimated key, an overestimated build cost 60 ns a row, so it starts at 3.

**Semi-join reduction was removed** (last in 4f0061d). With the filter it only added a spool and a join. Removing it, and
pricing the filter in the choice of the build side, took TPC-H 4, 20 and 22 from 1.40, 1.94 and 0.98 CPU seconds to 1.11, 1.46 and 0.71.

**Pruning evaluates a monotonic function at both bounds** instead of inverting it, which also serves run-time bounds. Local
time is not monotonic near a change of offset, nor is adding a month (January 30 at 23:00 ends after January 31 at 01:00), so
bounds are widened there by some days.

## Gains

| Change | Workload | Before | After | DuckDB |
|---|---|---|---|---|
| All filters, by `force_runtime_filters` | TPC-H 10, 4 workers, geometric mean | 529 ms | 459 ms | 591 ms |
| The same | 20 variants, scale 0.05 | 558 ms | 472 ms | 1,624 ms |
| Constant CTE | A week of 60 million events, CPU | 1,121 ms | 40 ms | 114 ms |
| Monotonic functions | One day by `date_trunc`, CPU | 435 ms | 21 ms | 28 ms |
| Bounds | The last week before `max(scanned_at)`, CPU | 1,771 ms | 532 ms | 612 ms |
| Value list, and one row of each partition for `max` | The latest partition, CPU | 964 ms | 55 ms | 97 ms |
| Value list | A week through a calendar table, CPU | 651 ms | 87 ms | 51 ms |
| Bounds and Bloom filter | Each recent parcel's last scan, CPU | 1,886 ms | 290 ms | 493 ms |

The CPU rows include gains of other kernels in the same period, which are small beside the pruning.

## What failed

- `route_day` got a filter at first: a foreign key with too many values for a dictionary looks unique, so 15% of the events
  seemed to match. Such a key is now assumed to match, and gets a filter only if that costs under 3% of what it might save.
- Only partition 0 reported the summary of a broadcast build. Another partition sometimes asked for a split first, and
  the scan was then not pruned.
- A test takes about 1.0 ns up to 256 KiB, 1.7 ns at 1 to 4 MiB, and 6 to 9 ns at 16 MiB without huge pages. Testing 64 keys
  at a time while prefetching the next 64 gave 0.9, 1.5 and 10 to 11 ns, so it was dropped.

## What remains

In filtered TPC-H joins, Snappy took 40% of the time and the filters under 10%. In selective variants, loading the filter's words
takes 14%, about what the kernel takes to copy the input: every key must still be read, since identifiers are random.

Thirty days of events refer to a fifth of the parcels, but all parcels are sent and inserted. Building on the events with a
filter was at most 12% faster on 4 workers, and has the hot key's skew. Filtering the parcels from a second scan of the
events' keys would, by arithmetic, save about 17% at scale 0.1, and the filter would not fit at scale 1. It is not built.
