# Coded batches

## The problem

A warm `route_day` took a worker ten times the CPU time of a prototype that stays in 32-bit codes. The product widened each cached column to Arrow, copied all
columns at each filter, and packed each range's build rows into a table, from which it unpacked them again.

## The design

A `CodedBatch` has a selection bitmap, and columns that are arrays or 32-bit codes. A code maps linearly to an integer, or through a dictionary to any value.

| Part | On codes |
|---|---|
| Cache | A chunk of at most 32 bits decodes to its stored codes. Text of up to 255 values is stored as a dictionary, and runs of other values become one |
| Filter | Clears bits. A comparison with a literal compares codes |
| Function of one column | The ordinary evaluator computes it for each possible code, if those are under half the rows. A timestamp's date or hour is such a function of its day or hour |
| Other expression | Materializes the columns that it reads, for the selected rows |
| `CASE`, query masks, widening casts | Blend, build or relabel codes |
| Join | `OrderedIndex` gives a match vector for each run of keys. Probe columns pass through, and build columns are gathered as codes |
| Fan-out | Each subscriber gets the same columns with its own selection |

- **One evaluator.** `expr/src/coded/` has no rule of SQL but the order of integers and which rows `AND`, `OR` and `CASE` evaluate. An error on a possible code or
  an unselected row only makes the leaf compute the selected rows instead. A test compares values and errors with those of the selected rows alone.
- **Duplicates are further match vectors:** the first match of each key, then the second. So one loop serves unique and duplicate keys, and all ten join types.
- **The hybrid join takes** a range that does not fit, has a key of over 32 rows, or must emit build rows with NULL keys. After a revocation it takes the build rows
  with their match flags, and the remaining probe rows from a spool.
- **Options not taken.** 1ca152b kept the index inside the hybrid join, whose layouts need statistics of every build row; computing those would widen the columns
  again. f73cf1c9's ranks instead of positions cannot identify a deleted row. Neither was measured again.

## Measurements

Two workers of one thread and 200 MB, at scale 0.005, in turn, on a Zen 5 machine at a load of 46 to 67 on 32 cores. The new worker has the `edit` profile, with its
hot crates in one codegen unit as in a release. It includes claimed ranges, steps and the aggregation on codes. The first answers of each build were equal.

| CPU seconds a worker | 0.6.0 | `--no-coded-batches` | Codes | Codes, over none | Over 0.6.0 |
|---|---|---|---|---|---|
| `route_day`, mean of 9 | 0.48 | 0.52 | 0.44 | 0.86 | 0.92 |
| A `varied` burst, mean of 3 | 4.26 | 4.88 | 4.61 | 0.94 | 1.08 |

Two earlier runs, at loads of 108 to 158, gave 0.84 over no codes for `route_day`, and 0.96 and 0.90 for the burst. **The goal of four times the prototype is missed.**
The prototype was not run again; by its earlier ratios of 10 and 14 for 0.6.0, these are about 9 and 15.

| `route_day`'s CPU ms, from `perf` | 0.6.0 | Codes |
|---|---|---|
| Decoding, columns, filters and the join | 150 | 90 |
| Checksums | 14 | 15 |
| Aggregation | 96 | 87 |
| Kernel | 84 | 132 |
| All | 446 | 429 |

In the burst the kernel takes 1,228 ms instead of 876, and the Parquet scans of the selective queries 335 ms. Over 0.6.0, the eight queries of `payments` take 0.60 to 1.17,
from two runs each: `country_reconciliation` 0.60, `risky_accounts` 0.72, `terminal_exposure` 1.02 and `branch_month` 1.17.

## Failures and wrong guesses

- **The first version was slower than 0.6.0,** 0.66 s against 0.50. It was built with the `edit` profile, whose allocator is unoptimized and which does not inline across
  codegen units. Compare an `edit` worker only with itself, by `--no-coded-batches`.
- **The join's temporary memory was blamed for the kernel's time, wrongly.** Giving it its own consumer lowered the join's peak from 8.2 to 4.7 MiB, but left 100 ranges
  and the same reads, whatever that commit's message says. Without codes the reads are the same too.
- **Forcing the selective queries of a burst onto the cache gains nothing:** 4.68 s against 4.52, with all 31 queries cached instead of 13. They form four to seven passes and
  many lone reads. The planner's costs are therefore unchanged.
- A dictionary that was built from the arbitrary values of NULL rows gave a valid empty string another row's value. A random test found it before any plan used it.

## Deletion vectors

A file's identity included its deleted rows, so one deleted row in each file shuffled the whole table again. Now a fill stores all rows of a file, with their positions
unless the table is a plain directory. A plan lists the deleted (file, position) pairs of each segment. A worker tests a bitmap of their hashes, and searches the list for the hits.

| `route_day` on 8 workers, with one more deleted row in each file after every second query | Time over that without deletions | Fills |
|---|---|---|
| 0.6.0, as measured earlier | 2.4 to 2.8 | |
| The filter, in one run at a load of 85 | 1.00, and 1.15 in CPU time | 0 |

Every worker needs every deleted row, because a row's bucket is unknown without its key. A plan has 1 MiB, so a scan carries at most 65,536, smallest vectors first. Any other
file keeps its deletions in its identity, and each further deletion replaces it. To amortize that, a segment should record the vector that it omits, and filter the difference.

## What remains

- **One read and one match vector for all of a worker's tasks** is not built, so merged plans stay. `OrderedIndex` knows no predicate, and `DistinctRows` no selection. But
  `IndexedJoin` indexes only the selected build rows: a shared one must keep all, and each task must gather its own selection by the match vector.
- A filter or projection that computes text materializes all its columns, and not only those that it reads.
- Timestamps whose block spans over 32 bits of their common divisor are arrays. So are sums and products of two columns.
- **Take back the kernel's time first.** A worker now makes 2,800 reads of 139 MB for `route_day`, where 0.6.0 makes 1,200 of 124 MB, and the kernel takes 48 ms more.
  That cancels most of the gain of codes. It appeared with claimed ranges, and the cause is not verified. Suspects are the ranges that shrink toward the end, and the whole
  factor by which `run_bucket_loop` grows a range, which is 1 for a state of 4.7 of 8 MiB. Each column of a partial stripe is one read.
