# Other shapes of the workload

## Problem

All tuning had used one join on one 64-bit key, on files from one writer. Nothing showed whether the gains were general.

## Method

Computing a string or composite key in the query would have timed the cast too, so DuckDB rewrites the tables with those keys
as stored columns. The copy also serves as the second Parquet writer. The queries are in `workload/shapes/`.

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
  only 10 of 16 cores busy.
- From S3, `route_day` spilled 994 MB, against 81 MB from local files of the other writer. The read-ahead buffers are the likely cause; I did not confirm it.
- One worker with 32 threads keeps only 15 cores busy under 31 queries. I did not profile it.
