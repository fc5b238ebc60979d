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
