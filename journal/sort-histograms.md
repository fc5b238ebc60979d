# Histograms instead of single-threaded sorts

## Problem

A window without `PARTITION BY`, a percentile of a large group and a large `OFFSET` each ended in one thread's merge.
The unpartitioned window grew 17.5 times for 10 times the rows, percentiles took 4.7 times DuckDB's time and 2.7 times
its CPU, and an `OFFSET` in the middle of 60 million rows 5.3 times its time.

## Options

1. **A parallel merge on one worker.** Not built: it uses 2 threads of 8, and none of the other 399 workers.
2. **A range exchange, with totals carried from partition to partition.** Not built. It needs a new node for the
   partition index, leaves one merge thread for each worker, and still sorts every row for one percentile.
3. **Group by the sort key, and run the window over the groups.** Not built by itself: it gains only on keys with
   few values. It is option 4 with one value in each bucket.
4. **Buckets of the first key, as a rewrite into aggregations, joins and windows.** Chosen. It needs no new operator,
   so spilling, revocation and the deadlock argument hold as they are.

A bucket is the exponent and leading mantissa bits of the key's distance from its estimated minimum. Equal-width
buckets would need a maximum too, which computed keys such as `sum(price)` lack, and would put most of an
exponential distribution in a few. The price is a second read of the input, and a third for percentiles. Text keys have no
buckets, because the statistics that would tell their common prefix do not reach the planner.

`lag` and `ROWS` frames cannot use totals. The first version left them on one thread, where `lag` grew 14.7 times.
Now the rows within twice the frame's reach of a bucket's ends are evaluated again together. They are ordered by
bucket and row number, not by the original keys: two sorts could order tied rows differently, and a row would be
the predecessor of two others.

`force_distribution = hash` applies the rewrites at any size, so a third of the random queries and one run of the SQL
test files check them.

## Result

Seconds for the larger size of `tools/bench/features.sql`, on loaded cores. The runs before and after had different loads, so
compare the ratios to DuckDB, which ran beside each.

| Feature | Before | Ratio | Growth | After | Ratio | Growth |
|---|---|---|---|---|---|---|
| `unpartitioned_window` | 2.30 | 2.3 | 17.5 | 0.28 | 1.0 | 3.8 |
| `unpartitioned_lag` | 1.11 | 2.0 | 14.7 | 0.27 | 1.2 | 4.8 |
| `percentile` | 2.45 | 4.7 | 9.3 | 0.52 | 1.8 | 3.4 |
| `range_join` | 7.32 | 2.1 | 6.4 | 0.16 | 0.1 | 3.1 |
| `large_range_join` | 141.63 | 64.7 | 45.2 | 0.16 | 0.2 | 3.2 |

A window of many small partitions gains nothing. The profile of `row_number` is led by the radix sort, comparisons of ties
and, with 12%, the kernel zeroing pages. It spills only at the larger size, and its CPU time grew 10.0 times. On loaded cores
`distinct_on`, `distinct_aggregates`, `row_number` and `lag` grew 8.6 to 15.0 times, and on an idle machine 10.3 to 11.5.

## Range joins

The benchmark's range join had only 300 ranges, which hid that all pairs were compared. With both sides growing it took 65
times DuckDB's time. A sort-based join would be a new operator with its own spilling. Instead a range narrower than 2^L is
keyed by its cell of that width, and each point is copied for each L that occurs, so one unbounded range does not widen
the others' cells. Where the points must not be copied, or both sides are ranges, all rows get the widest range's L, and
such an outlier brings back the comparison of all pairs.

The first threshold, 10 million estimated pairs, missed an overlap join whose skewed filters were estimated at 2,250 rows
each. It is now 10,000.
