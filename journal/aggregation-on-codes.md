# Aggregation on codes, and narrow states

**Problem.** In a warm `route_day` the partial aggregation took 5 ns a row and 16.3 MiB, where the prototype takes under 2 ns. Its memory limited how many queries a worker admits,
and its 800,000 groups a worker, for 720,000 distinct ones, are all that the worker sends.

Figures are for 2 workers x 1 thread x 200 MB at scale 0.005, in the `edit` profile, on a 32-vCPU Zen 5 machine at a load average of 30 to 110. Times are `perf` samples, in ms a worker,
and vary by about 15%. Bytes and rows repeat within 1%.

## The second workload

`tools/bench/workload/payments.sql` was written before any tuning. Its tables are in random order, with random 64-bit and text keys, duplicate build keys, Zipf's law, sparse groups and amounts of over 64 bits.
`python -m bench.cpu_time` runs it, `route_day` and a `varied` burst, and checks every answer.

## `route_day`, change by change

| Change | Update and prefetch, ms | Table, MiB | Rows out, both workers | MiB sent |
|---|---|---|---|---|
| Before | 45 | 16.3 | 1,605,000 | 9.0 |
| Prefetching 256 rows ahead within the update loop, in place of a pass before each block | 42 | 16.3 | 1,604,000 | 9.0 |
| Addresses in a pass of their own, and loaded four at a time; and small tables allocated early | 35 * | 11.6 | 1,430,000 | 8.3 |
| States of 8 bytes with carries instead of 16, without early allocation | 36 * | 11.7 | 1,616,000 | 7.6 |
| All of them | 36 * | 7.4 | 1,443,000 | 6.9 |

\* These omit the pass that finds addresses, about 16 ms, which the `edit` profile attributes to `Map::fold`. We noticed only in release builds, at a load average of 110: finding addresses and updating took
18 and 35 ms, where c4c2470c's prefetching and updating took 15 and 40, and all aggregation took 107 ms against 113. **The gain is memory and bytes, and hardly any CPU time.** The whole query took 435 ms a worker
against 485, at a load average of 200, so the aim of four times the prototype's CPU time is not met. Our guess is that the directory, of 32 bytes a segment, leaves the cache between batches.
An array of only the segments' addresses would be a quarter of its size, and is the next thing to try. On plain batches, `measure_aggregation` was 0.5 to 2.5 ns a row slower in wall time, in one run on the loaded machine.

- **Codes.** A key's term and a field's operand are affine in a linear code, so the kernels for `i32` values take codes too, and there is one set of aggregates. If at most a sixteenth of a batch is
  unselected, those rows get an operand of 0 and a selected row's slot. Other batches are compacted, and so is any batch that the layout does not cover, so unselected values never shape a layout.
  With codes and one-word operands, finding ranges and building slot numbers and operands takes about 11 ms instead of 22.
- **Carries.** A count, two sums and a maximum fit in 64 bits only with room for about 32 rows. The median group has 11, and a tenth have over 31. A full slot moves the top 4 bits of each sum to a 16-bit carry,
  which a segment gets after 8 overflows. With the update loop of the second row, that took 52 ms against 42.
- **Early allocation.** Segments were allocated after about 32 of their groups had gone to the hash table, which then kept 4.3 MiB to the end, and sent those groups twice. A table whose whole layout is small now earns a segment for every 16 rows.
  It does not when it merges state rows: a relay gets a sparse twentieth of the keys, and would allocate all segments for them.
- **Order of emission.** Widened segments are emitted last, so the pages of the others are packed without the hot groups' widths.

## What did not work

A stand-alone loop over `route_day`'s rows, in the cache's order, gave these ns a row.

| Variant | ns | Outcome |
|---|---|---|
| 16 bytes, no prefetch | 6.0 to 7.5 | |
| Prefetching 32, 64, 128, 256 and 512 rows ahead | 3.7, 2.8, 2.1, 1.9, 1.9 | 256. We had guessed that 32 would cover the latency |
| 12-byte slots, in a vector or scalar | 2.6 to 3.5 | Rejected: slower than 16, for a quarter of the memory |
| 8-byte slots | 1.8 to 2.1 | Kept |
| Four consecutive days in one cache line | 0.2 to 0.4 less | Not built: it needs a heuristic for the order of the keys |
| Addresses by AVX-512 gathers | 0 to 0.2 less | Not built |
| A table that fits in the first-level cache | 1.3 to 1.7 | The floor of this loop on the loaded machine |

## The payments workload

Three of its partial aggregations were hashed because a sum's terms had 64 bits, and two because 3,000 branch ids were spread over 31 bits.

| Change | Symbols of `aggregate` in all 8 queries, ms | Effect |
|---|---|---|
| On codes, with the changes above | 354 | |
| A wide sum is two fields, for the low 32 bits and for the rest | 267 | |
| Dictionaries for thousands of integers, looked up once for each distinct value of a batch | 267 | The tables fell from 6.1 and 12.4 MiB to 0.9 and 1.3, but the lookups cost what hashing had |
| Looking up each row in the dictionary's own table | 246 | Those two tables send 2.2 and 1.3 rows for each group, where hashing sent 1 |

These runs had falling loads, from 97 to 60, and omit code that was not inlined. In one checked run of each whole query, with the coded cache reads and joins too, all 8 took 3,015 ms a worker against 3,350 at c04211a0.
`branch_month`, `holder_spending` and `category_channel` were 3% to 10% slower.

`terminal_exposure`, with 200,000 sparse groups and a maximum of over 64 bits, still takes a hash table of 32 MiB.

## Tests

`RandomCoder` gives the aggregation each batch in a random coding, with codes at the bounds of their widths, among unselected rows. It found a wrong dictionary in `CodedColumn::encode_array`.
Eight planted defects are caught: a missing guard, an unchecked carry, an unchecked operand, a slot with only carries taken as empty, a truncated low sum, codes over 31 bits taken as signed, and two ways of counting an unselected row.
The first random test missed two of them, because spare bits had widened its fields, so one test now fills a word exactly.

## The planner's estimate

Admission and plan merging assume 6 bytes for each column of a partial group: 36 for `route_day`, which now takes 11. The commit "Estimate the packed states of dense partial groups" assumed 13, and was reverted.
In four `varied` bursts in turn, at a load average of 90 to 190 and with unchecked answers, it took 14.9, 14.4, 13.7 and 13.2 CPU s against 14.1, 14.4, 12.1 and 12.4, and wrote more in two of them.
The excess may stand in for memory that nothing else counts, such as the task's output. Compare again on quiet machines, and for admission alone.

## Not built

- **Partial groups without keys.** By arithmetic, keys are about 14 of the 80 bits that a group now takes. Omitting them needs an exchange that routes runs of slots, and a page coding for runs. Runs of 64 slots would
  give the fullest of 350 receivers 1.5 times the mean, and the merged rows would no longer be partitioned by their keys' hash. It would save 1.3 MB a worker, or 12 ms of a link of 105 MB/s.
  It would also make a relay's keys dense, so that it could merge in a direct table.
- **The complete aggregation** is unchanged, and takes Arrow rows. It takes 35 ms a worker for `route_day` on 2 workers, and 140 ms for `parcel_rollup`, whose rows arrive in runs of one key.
- **Hashed partial aggregations** materialize codes, and so do `min` and `max` of text or floats.
- An extreme's field does not use a linear mapping's step, so a timestamp of whole seconds takes 45 bits instead of 25.
