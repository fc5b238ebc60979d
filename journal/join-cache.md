# Caching the build rows that are probed together

**Problem.** A pass shared by many queries carries the union of their columns. At scale 0.1 on 8 workers of 200 MB, its
build rows take about twice the pool, and aggregations want much of that. By arithmetic, most of 11 GB of probe rows would be
written and read back, which takes this disk 9 s, and each round would sweep all 180 days through the aggregations again.

No kernel removes that. But an event refers to a parcel of the last five days, and both tables are in time order, as are most
pairs of tables that grow together. At any moment about a tenth of the build rows are in use.

## Options

| Option | Verdict |
|---|---|
| Partition both sides by a date column | It needs that column in both inputs, and a proof that no match is further away |
| Group build rows by arrival order | 16 concurrent splits interleave 32 days, so the rows in use would be three times as many (arithmetic) |
| Group them by the index of their split, as an added column | chosen |
| One table for each group | A probe row does not know its group, and would try several |
| One immutable table, rebuilt as demand moves | Each row would be built about five times (arithmetic) |
| A set-associative cache that may lose rows | chosen |

Treating it as a cache keeps it out of the correctness argument. The hash partitions stay as they are, and a miss takes the ordinary
path. The only obligation is that a hit is final, so the copy omits every hash that occurs twice. The price is that build rows are
written twice and read three times, the last time for the few probe rows that missed.

## What went wrong on the way

- The first sampled keys decided whether to cache. In a test whose first probe rows refer to rows before the table's start,
  that chose tables at random. Any stretch of the first 3% now suffices.
- That trial counted all probe rows, and could end while one lane was still loading the sample.
- The share of cold partitions stood for the share that would spill. Packed text makes pages half the size of tables, so `string_join`
  looked resident, and then spilled 600 MB.
- A binary search in the sample took 3.9 ns an event, all of it cache misses. A hash table takes 0.5.
- Insertion took the lock that lookups share. By arithmetic that saturates at 8 threads, so tags are now published atomically.
- Aggregations revoked the cache whenever it was twice their size, and each time it was loaded again. Exempting a third of the
  pool took insertion from 10.7 to 4.6 ns an event, and a pass of 20 queries from 270 to 240 CPU s (one run each).
- One lane loaded a segment while the others ran ahead and missed it. With all lanes loading, 89% of the probe rows hit on 8
  threads, instead of 82%.

## Results

Against the same build with the cache switched off, in two alternating runs. The machine had a load average of about 100 and a
shared disk, so wall times, which were equal within their noise, say little. The wide join carries seven build columns and five
probe columns into 4,000 groups.

| Query | Cluster | CPU s without | CPU s with | GB written without | GB written with |
|---|---|---|---|---|---|
| Wide join, scale 0.05 | 4 workers x 2 threads x 200 MB | 78, 71 | 68, 62 | 3.1 | 1.9 |
| Wide join, scale 0.02 | 1 worker x 8 threads x 320 MB | 19, 20 | 20, 21 | 1.2 | 0.9 |
| `route_day`, scale 0.05 | 4 workers x 2 threads x 200 MB | 41, 39 | 38, 43 | 1.6 | 1.3 |

We had guessed that caching a build row costs as much as spilling one probe row. The last row is a tie, which puts it at 2.5, so
that query now keeps its tables. The gain grows with the share that tables would spill. In a pass shared by 20 queries at scale
0.05, 96% of the probe rows hit, and the join writes 2.0 GB, nearly all of it build rows. That pass was not timed without the cache.

**What is left.** Storing build rows by segment from the start would save one write and one read of them. It would cost the same
where the orders turn out to differ, which the join learns only from its probe rows.
