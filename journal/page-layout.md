# Rows or columns in pages

**Problem.** A batch is cut into one page for each destination or partition. With columns, each value is gathered and packed
separately, and a page of 20 rows pays every column's set-up. With rows, a batch is packed once, and each row then moves with one
copy. We guessed that rows would win at 400 destinations, and might at 8.

Commit af3c59d has the row layout, complete enough to pass the codec's tests and run queries. Its fields are bit-packed by the
batch's ranges, as the columns are, and each row is padded to whole bytes.

`cargo run --release -p plimsoll-page --example measure_codec`, two runs on a loaded 32-vCPU AMD EPYC VM. Times are ns a row
for partitioning, encoding and decoding together.

| Columns | Partitions | By column, ns | By row, ns | By column, bytes | By row, bytes |
|---|---|---|---|---|---|
| nullable key, 2 integers | 8 | 8.4, 8.1 | 21.4, 16.8 | 11.5 | 13.0 |
| | 64 | 10.5, 10.1 | 17.8, 13.5 | 11.8 | 13.3 |
| | 400 | 21.0, 19.7 | 29.3, 22.1 | 13.5 | 15.1 |
| nullable key, 12 integers | 8 | 24.1, 23.1 | 23.6, 19.2 | 22.0 | 23.1 |
| | 64 | 24.4, 32.1 | 27.8, 22.5 | 22.9 | 24.0 |
| | 400 | 42.2, 56.3 | 45.2, 35.3 | 28.4 | 29.5 |
| nullable key, integer, text | 8 | 15.1, 20.0 | 22.6, 16.8 | 30.3 | 31.4 |
| | 64 | 17.1, 23.3 | 25.8, 18.8 | 30.6 | 31.7 |
| | 400 | 23.0, 31.9 | 34.0, 24.7 | 32.2 | 33.5 |

`route_day` at scale 0.05, six alternating runs each, took 24.0 to 28.5 CPU s by column (median 27.6) and 24.9 to 30.2 by row (median 29.2).

**Decision.** Columns. They are faster for narrow rows at every fan-out, and 4 to 12% smaller, which decides how much spills. Rows
encode wide batches faster at 400 partitions, by 15% in all between the better runs, which does not pay for a second format. Even there the gain
is small because each page still has a base and a width for each column. Sharing those among a batch's pages would help both layouts, but
pages would no longer be self-contained.

## Columns that share words

**Problem.** Hashing, partitioning and packing took 7.7 ns of `route_day`'s 66 an event, and unpacking 2.9. A prototype for rows of up
to 16 bytes took 3.2 and 1. Each column, and each validity bitmap, was gathered by scalar code at 0.5 to 1 ns a value, and cost
about 60 ns more for each page.

The row layout above lost because it also *built* its rows one at a time. The format now lies between the two. Vector code
combines a batch's codes into *planes* of 64-bit words, in row order, and only the planes are gathered. The last plane is
bit-packed, so nothing is padded. NULL is the code of all ones, which usually costs no bit. A batch's pages have the same
codings, which are copied as bytes, and the decoder unpacks consecutive pages into one block before it extracts columns.
Results are stored as Arrow, so the old format needed no decoder.

`measure_codec`, ns a row for hashing and partitioning + encoding + decoding, with a nullable 63-bit key. These are the fastest of
many repeats on a loaded AMD EPYC (Zen 5) VM, where one binary varies by up to 1.4 times between runs.

| Further columns | Partitions | Before | After | Bytes before | Bytes after |
|---|---|---|---|---|---|
| 2 integers | 3 | 1.2 + 3.8 + 0.8 | 0.4 + 2.0 + 0.9 | 11.5 | 11.3 |
| 2 integers | 8 | 1.5 + 3.0 + 0.7 | 0.4 + 2.1 + 0.9 | 11.5 | 11.3 |
| 2 integers | 64 | 1.2 + 3.5 + 1.4 | 1.1 + 2.1 + 1.2 | 11.8 | 11.4 |
| 2 integers | 400 | 1.3 + 5.3 + 6.0 | 1.4 + 2.7 + 2.4 | 13.5 | 12.2 |
| 2 integers | 1000 | 1.4 + 7.9 + 13.8 | 1.6 + 3.7 + 4.8 | 16.4 | 13.5 |
| 12 integers | 8 | 1.1 + 10.8 + 2.8 | 0.4 + 5.0 + 2.8 | 22.0 | 21.7 |
| 12 integers | 400 | 1.6 + 21.8 + 24.4 | 1.3 + 5.7 + 5.3 | 28.4 | 23.5 |
| 4 nullable integers | 8 | 1.1 + 8.4 + 1.5 | 0.4 + 3.6 + 2.0 | 13.7 | 12.9 |
| 4 nullable integers | 400 | 1.3 + 11.8 + 12.8 | 1.2 + 4.3 + 3.5 | 16.6 | 14.0 |
| timestamp, mask | 8 | 1.1 + 3.3 + 1.1 | 0.4 + 3.2 + 1.3 | 15.9 | 10.8 |
| one-byte code | 8 | 1.1 + 1.8 + 0.4 | 0.4 + 1.6 + 0.8 | 8.5 | 8.3 |
| 6 short labels | 8 | 1.1 + 5.4 + 2.5 | 0.4 + 3.4 + 1.5 | 8.6 | 8.3 |
| 6 short labels | 400 | 1.3 + 6.7 + 8.2 | 1.2 + 4.4 + 7.9 | 12.6 | 11.5 |
| 25 long labels | 8 | 1.1 + 10.8 + 2.5 | 0.4 + 4.4 + 1.6 | 9.5 | 9.2 |
| 20 digits | 8 | 1.0 + 9.3 + 6.7 | 0.5 + 7.0 + 4.2 | 18.3 | 18.1 |
| text of 4-28 bytes | 8 | 1.1 + 6.6 + 4.7 | 0.5 + 5.9 + 3.3 | 24.8 | 24.5 |
| text of 20-120 bytes | 8 | 1.1 + 17.2 + 6.9 | 0.4 + 9.2 + 5.2 | 79.1 | 78.8 |

The commit message has 6.6 and 18.5 ns for the old format, from a single run on a busier core. The table is from four
simultaneous pairs of runs. What each step gained by itself:

| Step | Gain |
|---|---|
| Planes, and NULL as a code | Encoding 2 integers: 3.0 to 2.4 ns at 8 partitions, 5.3 to 3.1 at 400. 12 integers: 10.8 to 5.4 |
| Decoding pages in blocks | 2 integers at 400 partitions: 6.0 to 2.7 ns. At 8 the extra pass *costs* up to 0.5 ns |
| One `vpcompressb` pass for each partition instead of a counting sort | 1.5 to 0.6 ns up to 8 partitions, 0.85 at 16, and nothing at 64. It is used up to 48 |
| Looking up a string's view, and reading its bytes only on a miss | Encoding long labels: 10.8 to 5.0 ns. Short ones: 5.4 to 4.0 |
| Copying strings without a branch on whether they are inline | Encoding text of 4 to 28 bytes: 6.6 to 5.9 ns |
| `pshufb` instead of 16 comparisons for an alphabet | Decoding 20 digits: 6.7 to 4.2 ns |
| A common divisor, and a dictionary of integers | 20 bits less for a timestamp of whole seconds, and 20 for a mask of 25 queries |
| Prefetching 4 KiB beyond each header, and `memcpy` for planes | Decoding from memory: 5.0 to 1.6 ns for pages of 128 rows, 6.8 to 3.4 for 20, and 2.9 to 2.7 for 1,000 |
| Batches of 57,000 rows for 400 destinations | Bytes: 12.2 to 11.4 with 2 integers, 14.6 to 11.6 with a mask, 37.6 to 13.8 with long labels. Time: 0 to 3 ns less |

Tried without a gain: compiling the gather for AVX-512; prefetching whole large pages, which cost 0.2 ns a row.

Not built:

- An exception list for masks. It would beat the dictionary by 3 bits where 97% of the masks are equal, and lose where filters differ.
- Fusing the hash into the partitioning. Both together now take 0.45 ns at 8 partitions.
- Omitting the key's bits that its destination implies: 3 of an event's 80 bits on 8 workers, and 8 on 400. Pages would then depend on their route.

A label still costs about 2.5 ns more than a one-byte code, because a batch holds it as a view of 16 bytes, which is read, looked up,
counted for the page's size, and written again. Only dictionary arrays in batches would remove that.
