# Own Parquet decoders

## Problem

Scanning is the first cost of every query, and its buffers compete with hash tables for a 200 MB cap. The parquet
crate's reader allocates and decompresses a whole page before the caller learns its size, and DuckDB writes pages of
100 MB with default settings. It also materializes a filter's columns for every row.

## Roofline

`route_day` reads 13.4 stored bytes for each event. Copying them out of the page cache cannot be avoided without
`mmap`, and a dictionary lookup costs 0.35-0.55 ns a value in a microbenchmark. The final scan spends 46% of its CPU
time in the kernel's copy and about 20% in the two lookups, so it is within about 1.5x of that floor.

## Design

A *segment* is a run of rows that crosses no page boundary of any column. Decoding a segment expands only levels and
dictionary indexes; values are copied once, for the selected rows, into a batch that spans segments. A predicate on one
column runs on the dictionary. If the matching entries are one range of indexes, as for `=` and `<>`, the rows need a
vector comparison and no lookup.

The plan was to keep the library for the delta and byte-stream-split encodings. Its string decoders size a vector from a
count inside the page, which a damaged file turns into a failed allocation, and the adapter would have been half as long
as the 190 lines that replace it. I did not benchmark the library reader; DuckDB was the yardstick.

Pages over 256 KiB are streamed. That needed a resumable Snappy decoder. Snappy allows copies from anywhere in a page,
while writers stay within 64 KiB, so the stream keeps 64 KiB and reloads the page whole if a copy reaches further. A page
of 30 MB scans in under 5 MiB of scratch, which a test checks against the allocator.

## Measurements

The machine ran at a load average of 50-140 on 32 cores. Wall times of one binary varied by 2x, and even the fastest of
five repetitions of each split by 30%. What worked was to run both binaries at once on one core and compare user time.

| Scan | First version, s | After the changes below, s |
|---|---|---|
| `route_day`, events | 2.54 | 1.90 |
| `top_customers`, events | 1.23 | 0.75 |
| `depot_week` | 0.73 | 0.56 |
| `undelivered`, parcels | 1.71 | 1.42 |

I did not time the changes one at a time. These are their shares of the first version's `route_day` profile:

| Change | Removed |
|---|---|
| Levels decoded straight into a mask, and word-aligned masks in place of Arrow's bitmaps | About 3% in Arrow's unaligned bit operations, and a pass over 32-bit levels |
| A NULL row takes a neighbouring value, so nothing moves values to their rows afterwards | About 2% in `memmove` |
| The largest index is found while unpacking, and the lookup has no bounds check | One pass over the indexes; 0.55 to 0.41 ns a lookup in the microbenchmark |

Dictionary lookups, median ns a value, 26,000 entries of 8 bytes: checked 0.65, unchecked 0.60, AVX-512 gather 0.60,
unrolled by 16 0.88. I expected the gather instruction to win; it only ties, so the plain loop stayed.

Snappy, median GB/s:

| Input | `snap` | Branch-free | One table for everything | Table, but the next address computed from the tag (chosen) |
|---|---|---|---|---|
| Tracking numbers | 0.69 | 0.99 | 1.00 | 1.16 |
| A dictionary of timestamps | 1.09 | 0.93 | 0.95 | 1.09 |
| English text | 1.25 | 1.18 | 1.18 | 1.35 |

The first branch-free loop was slower than `snap` on two of three inputs: it took 38 instructions an element.

## A second pass

The machine's other hyperthreads were busy throughout, so only comparisons within one run count.

| Change | Gain by itself |
|---|---|
| Selections are masks, applied by AVX-512 compress and expand, instead of ranges | `route_day`'s events 11.1 to 10.7 ns a row, with one reversed run; `undelivered`'s 6.7 to 5.3 |
| Prefetch the used range of a dictionary before each batch | Lookups 4.5% to 2.6% of the whole of `route_day`. A scan alone does not show it: the join evicts the dictionary |
| Look up a dictionary filter's flags as bytes, and pack them with vectors | About 0.12 to 0.08 CPU seconds in TPC-H 6 at scale 10, by the profile |
| Parse 16 Snappy elements at once | Below. With the row above, TPC-H 6 went from 0.89 to 0.64 CPU seconds |

| Snappy, GB/s | Tracking numbers | Comments | Random keys | Sorted timestamps |
|---|---|---|---|---|
| One element at a time | 1.39 | 1.69 | 1.53 | 1.28 |
| 16 at once | 1.34 | 1.76 | 2.18 | 1.26 |
| The same, with three groups in a software pipeline (chosen) | 2.32 | 3.15 | 2.59 | 1.42 |

These are medians. The second row's best runs nearly matched the third's. Loading both possible next tags gained nothing, and a vectorized table of element lengths 10%. Sorted values gain little, probably because each copy waits for the previous store.

Of the 10.7 ns for `route_day`'s events, 3.8 are the kernel's copy, 1.6 the lookups and 0.6 unpacking. The scan is thus at about 1.8 times that floor.

## Not done

- `mmap` would save the copy, but a truncated file then kills the worker with SIGBUS, and mapped pages count as resident.
- Evaluating `CAST(scanned_at AS DATE)` on the dictionary, or from statistics. In a profile of the whole `route_day` job,
  the scan was about 11% of worker CPU, and this would save a fraction of that for a coupling with the planner.
- Page indexes. The reference generator writes none, and pages in which no row matches are already skipped for every
  column outside the filter.

## Wide row groups

Every open column holds its dictionary. With pyarrow's defaults, 150 `bigint` columns of 100,000 distinct values needed 131 MB, so
even `SELECT * ... LIMIT 1` failed at a cap of 200 MB.

| Option | Outcome |
|---|---|
| Pack the dictionaries | Not built: it gains a small factor, and 1,500 such columns have 1.1 GB |
| Decode a slab of rows in memory, a few columns at a time | Not built: a slab of 32 MB has 2,700 rows of 1,500 columns, so 300,000 rows would decode every dictionary 111 times |
| Spill each group of columns for the whole row group | Not built: `LIMIT 1` would first spill gigabytes |
| Spill groups for a window of rows, the first of which is short | Chosen: 8 windows for that file |

Seconds at a cap of 200 MB, for one row group of 300,000 rows. Each is one run at a load average of about 100 on 32 cores, and the
page cache was under pressure, so they show only the order of magnitude.

| Columns | `SELECT * LIMIT 1` | `sum` of every column |
|---|---|---|
| 60, which do not spill | | 0.7, as before |
| 150 | 0.5 | 3.0, with 98 MB spilled |
| 1,500 | 6.8 | 51 |
