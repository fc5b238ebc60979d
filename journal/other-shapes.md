# Other shapes of the workload

## Problem

All tuning had used one join on one 64-bit key, on files from one writer. Nothing showed whether the gains were general.

## Method

Computing a string or composite key in the query would have timed the cast too, so DuckDB rewrites the tables with those keys
as stored columns. The copy also serves as the second Parquet writer. The queries are in `tools/bench/workload/shapes/`.

## Profiles

Commit 03f51d9, scale 0.025 on 2 x 2 threads x 256 MiB, on a loaded machine, so only CPU time counts.

| Query | CPU s | DuckDB | Top of the profile |
|---|---|---|---|
| `route_day` | 32 | 40 | join lookup 21%, group lookup 13%, the kernel zeroing pages 8% |
| `composite_join` | 41 | 43 | join lookup 25%, group lookup 11% |
| `string_join` | 68 | 68 | join lookup 15%, `memmove` 8%, group lookup 7%, Snappy 5% |
| `wide_join` | 82 | 80 | `memcmp` for `min` of text 9%, gathering build columns 8%, the two lookups 8% each |
| `string_rollup` | 102 | 83 | interning long keys 26%, its `memcmp` 18% |

## Changes

Each figure is one run of both builds at the same time, on the same loaded machine.

| Change | Gain by itself |
|---|---|
| The interner has its own open-addressing table instead of `hashbrown`, and prefetches a block's entries and then its strings | `string_rollup` 51.9 to 40.1 CPU s. Its emptier table spilled 9% more |
| `min` and `max` of text prefetch the stored value | `wide_join` 28.7 to 26.6 CPU s at scale 0.01 |
| A join's keys from one table have no more combinations than it has rows | TPC-H query 9's estimate was 239 rows for 3.3 million. CPU 5.4 to 5.1 s; no gain in wall time was seen |

Query 9 compares the key of `partsupp` with one column of `part` and one of `lineitem`. The estimator combined keys only if they
were between the same two tables, so it took these for independent.

## Wrong guesses, and what is left

- I expected TPC-H to be a gap, with query 18 building on `lineitem`. On an idle machine the geometric mean was already 0.96,
  and query 18 builds on the small side. It loses by aggregating 15 million groups, and by shuffling all of `lineitem` to meet 624
  orders, where the estimate for `HAVING` is 4.5 million. Only a filter built at run time would avoid that.
- `top_customers` is estimated at 85 million events for 12 million. Footers hold no frequencies, so a better estimate needs a data
  page to be read while planning. I did not try it.
- I expected the shapes to lose by CPU time. At scale 0.1 they take at most 1.25 times DuckDB's, but `wide_join` spills 17 GB and keeps
  only 10 of 16 cores busy. [Hiding spill I/O](spill-io.md) takes that up.
- One worker with 32 threads keeps only 15 cores busy under 31 queries. With 8 threads and 1 GB it kept 5.2 of 8 busy, on cores that its clients shared.
  The heap's contended lock was 0.8% of that profile, and I found no other. The cause remains unknown.

## From S3

Scale 0.05, 4 workers x 2 threads x 256 MiB, with MinIO on the same 8 cores of a loaded machine; two or three alternating runs. The latency runs are of one
worker at scale 0.01, behind a proxy that delays each request by 30 ms.

For `top_customers`, MinIO took 21 CPU s and the workers 12 to 15. It read 11.8 GB to send 3.8, about 2 MiB for each request of any size.

| Change | `top_customers`, s | `route_day`, s | Its spill, MB | At 30 ms: `top_customers`, `route_day` | Kept |
|---|---|---|---|---|---|
| Aligned blocks of 512 KiB | 4.9 to 4.9 | 11.5 to 12.1 | 814 to 992 | | no |
| Aligned blocks of 1 MiB, each stream's last one requested once its first has arrived | 4.9 to 3.7 | 11.5 to 10.6 | 814 to 983 | 5.9 to 7.5, 10.4 to 14.3 | no |
| Aligned blocks of 1 MiB | 4.1 to 2.8 | 7.9 to 8.4 | 723 to 1,150 | 5.8 to 4.8, 9.6 to 8.9 | no |
| A chunk within an equal share of the read-ahead is one request; a block that has arrived costs no CPU turn | 4.2 to 3.6 | 8.8 to 9.2 | 812 to 815 | | yes |
| A task takes what is left of the static scratch, and only the rest from the pool | 3.6 to 3.4 | 9.2 to 8.8 | 815 to 653 | Both together: 6.0 to 5.1, 9.8 to 10.0 | yes |

I expected alignment to halve what MinIO reads. It did not: only fewer requests did.

The read-ahead is the cause of the extra spill, which is 261 MB from files. This join almost fits, and each evicted table of 2 MB spills about 25 MB, so the 7 MB of each of
two scans cost that much. A smaller read-ahead would slow every scan that waits for a real S3.
