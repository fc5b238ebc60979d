# Hash groups, first ranks and wide rows in windows

## Problem

On the web data set and in `tools/bench/features.sql`, the top 3 rows of each partition took 6 times DuckDB's CPU time, and a
sort of 201 text columns 17 times. Windows ordered by text, or with `RANGE` offsets, ran on one thread. Every row of a window
was sorted twice: into a run, and in the merge.

All figures are CPU seconds on a loaded machine, where differences under 15% are noise. Workers have 2 threads and 256 MiB.

## Groups instead of a merge

| Change | `lag`, 4 workers | `row_number`, 4 workers | `row_number`, 2 workers |
|---|---|---|---|
| 64 hash groups, each emitted from one sorted buffer | 12.9 to 8.5 | 11.3 to 10.0 | |
| Dense partition numbers instead of keys in the sort | 7.5 to 6.4 | 8.8 to 7.4 | |
| Dividing a group again if it exceeds a buffer | | | 13.9 to 6.8 |

The first two steps of `row_number` also include the cost of the rank filter, and then its reduction. Sorting by the hash of the
partition key was not built: it would still compare keys in every tie. A few huge partitions pay for one more pass, which
did not show: 29.4 before and 28.3 after, at a cap of 190 MiB.

## First ranks

A heap of whole rows for each partition would have to spill. The filter keeps only 64-bit prefixes, and emits each
candidate at once, so its table can be dropped at any time. Each batch first updates the bounds and is then filtered, which
also removes most rows of input in the worst order. Ties in the first key all pass.

| Query | Before | After |
|---|---|---|
| `partition_top_n` | 5.8 | 0.8 |
| `slowest_views` | 6.1 | 0.7 |
| `landing_pages`, with the groups | 11.2 | 3.5 |

The first version grew its table to 16 MiB before it gave up, and wasted 1.9 s on 9 million partitions. It now grows only
while 3 to 70% of the rows find their partition, and takes 1% of that query.

## Wide rows

A page holds 6 rows of 201 text columns, so the time went into creating arrays. Packing the carried columns into one value
took `wide_sort` from 12.7 to 2.5, and `wide_window` from 11.7 to 7.9; its exchange still moves 201 columns. With an `OFFSET`,
buckets of text then avoid most of the sort: 0.5.

## One partition on all threads

Wall seconds on 8 threads:

| Feature | Before | After | Method |
|---|---|---|---|
| `unpartitioned_text_rank` | 3.4 | 1.3 | The common prefix comes from `min` and `max` at run time, and the next 3 bytes are the bucket. |
| `unpartitioned_range_frame` | 2.5 | 0.5 | Each range gets copies of its neighbors' edges, a quarter more rows. |
| `unpartitioned_rank_and_lag` | 1.45 | 0.42 | Two windows, each with its own rewrite |

Sampled boundaries would balance text better, but the algebra cannot give every row a list of them. The web data set's URLs have
only 8 buckets, and `deep_page` gains nothing on 4 threads: two more scans cost what the smaller sort saves.
