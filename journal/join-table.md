# The join's hash table

**Problem.** Under a real cap, spilled bytes decide `route_day`: each GB costs over a second of disk time. At scale 0.1
each of 8 workers gets 11.25 million build rows, and has about 180 MB of pool.

All timings here are CPU time from `perf`, for `route_day` on 8 workers x 2 threads, on a 32-vCPU AMD EPYC VM whose other
half was saturated by builds. They are single runs and vary by about 10%.

## Size

| Layout | Bytes a row | MB a worker | Source |
|---|---|---|---|
| Native columns, 8-byte hash, chain pointer, directory | about 56 | 630 | arithmetic |
| Bit-packed row with its key, 2-byte directory | 16 | 180 | arithmetic |
| Bit-packed row, key replaced by the hash bits that its position does not imply | 12.5 | 140 | chosen |

The hash of one integer key is a bijection, so the 21 bits that select the partition and bucket need not be stored, and
the key is recovered by inverting the hash. The join's measured peak is 162 MiB, which is the packed pages before they
become tables. It spills 5 to 14 MB in all at 256 MiB. With a pool 8 MB smaller, a 64 MiB partial aggregation and a
cold partition written out even while memory was free, the same table spilled 620 to 950 MB.

Open addressing with inline rows would take one cache miss instead of two, but needs 15% or more of empty slots and
degrades with duplicate keys. Rows sorted by hash make duplicates one contiguous run, which semi and anti joins skip.

## Speed

We guessed 10 ns a probe from a microbenchmark of prefetched random reads: 4 to 9 ns a read over 128 MB, with and
without huge pages. The lookup alone takes 35 ns at scale 0.05. Arithmetic is not the cause: a scatter-add in cache
takes 0.4 ns on this machine. Each cache line moved costs about 14 ns while all cores are busy, and a lookup moves 2.3.

| Change | Effect by itself, scale 0.05 | Kept |
|---|---|---|
| Copy matched rows to a dense buffer after each block of 128 lookups | gathering 5.5 s, to 3.6 s including the copy | yes |
| Non-temporal prefetch, to spare the aggregation's cache lines | lookup 10.4 s against 10.6 s; aggregation unchanged | no |
| Probe in slices of 1,024 rows instead of 8,192 | total 57.6 s against 59.4 s | no |
| Let large allocations purge cached memory to get whole huge pages (scale 0.1) | lookup 34.8 s to 27.7 s, but 4.4 s more of page zeroing; total within noise | no |

The last row's loss of huge pages was later fixed in the heap ([bounded heap](bounded-heap.md)).

With huge pages, a lookup and its copy still took 34 to 39 ns. Other jobs moved absolute times by 30%, so these figures are
shares of the query's profile, or times scaled by an unchanged scan function.

| Change | Effect by itself | Kept |
|---|---|---|
| One loop that prefetches for later rows while it compares earlier ones | **No gain**: 55% of the loop's samples were on one prefetch instruction | no |
| Prefetches in loops of their own, a block ahead | 39 to 33 ns | yes |
| No row prefetch for an empty slot; a prefetch of run starts; one row a key for semi and anti joins | `undelivered` 7.5 to 3.5 CPU s, `top_customers` 6.3 to 3.1 | yes |
| Two bits of collision count in the bucket, and stages as branch-free loops over arrays | 25.8% of the profile to 20.8% | yes |
| Non-temporal prefetch, again; blocks of 16 or 64 rows | within noise | no |
| Batches of 2,048 rows, to keep buffers in the second-level cache | 12% slower | no |

We had expected the first row to win, since it overlaps misses with computation. Our explanation, which we could not check
without hardware counters, is that a prefetch that misses the TLB does not retire until its page walk ends. With 70 instructions
between prefetches, only a few walks are then in flight.

Not tried: buffering about a million probe rows and probing them partition by partition. By arithmetic it moves 1.0
lines a row instead of 2.3, but adds a partitioning pass and takes 10 MB from the tables.

### Where it stops

The lookup is then 22% of `route_day`, the aggregation's updates 11%, the network thread 12%, and no other function over 4%. Six further
attempts, each by itself, gained nothing. The figure is the query's samples over those of the scan and the page codec, which cancels most of the
machine's noise: one run each at scale 0.05, in which unchanged code gave 5.86 and 6.04.

| Attempt | Whole query | Lookup |
|---|---|---|
| Aggregation in blocks of 128 rows, to stay in the first-level cache; gathering compiled for BMI2 (measured together) | 6.02 | 1.29 |
| Each lookup stage two blocks ahead instead of one | 6.21 | 1.41 |
| Twice the rows in a bucket | 6.37 | 1.75 |
| Half the rows in a bucket, for 12% more memory (two runs) | 5.61, 6.27 | 1.19, 1.45 |
| Batches of 16,384 rows | 6.09 | 1.37 |

At 22 ns a row for 2.3 cache lines, the lookup is near the 8 ns a line that a loop of nothing but prefetches reaches. A further gain needs fewer
lines, or fewer rows: filters pushed across the exchange would serve selective joins, but not this one.

### Another processor, and a finer method

These attempts were on an AMD EPYC of the Zen 5 generation. Both builds ran at the same time on the same 8 cores, each with 4 workers,
and their profiles were compared function by function. Unchanged functions then agree within about 5%, and the whole query within 2 to 3%,
where alternating runs had differed by 10%. A percentage is of `route_day`'s CPU time, about 95 ns an event before these changes.

A microbenchmark gave the limits: a prefetched random line of 128 MB costs 4.5 ns, and **that time does not overlap computation**, however
the prefetches are spread. A plain load that misses costs about 26 ns, even among hundreds of independent ones.

| Change | Effect by itself | Kept |
|---|---|---|
| A match without duplicates or a condition is copied as 8-byte words, whose columns are extracted by vector shifts. The probe columns are filtered instead of gathered | 5% less | yes |
| Prefetches in the table builder's counting sort and copy | builder 840 to 637 ms, 1.2% | yes |
| The row prefetch reaches as far as the bucket search reads | lookup 2 to 4% less | yes |
| Pages are unpacked by the scan's AVX2 kernel; widening to 128 bits vectorizes; a few NULLs are not masked for the bounds | 1.3% less | yes |
| No bounds checks in partitioning; no zeroing of hashes | partitioning 1,115 to 811 ms, 1%. The zeroing's time moved to the hash function | yes |
| A new run of the heap is populated by one system call | kernel time 4% less, within noise | yes |
| Plain loads in passes over 128 or 512 rows, instead of prefetches | **lookup 3 times slower** | no |
| Prefetches in passes over 128 or 256 rows, instead of a pipeline of blocks | lookup 17% slower | no |
| Non-temporal prefetch, a third time | within noise | no |
| Slices of 2,048 rows from the lookup to the aggregation | 2% more | no |
| Partitions of 100,000 rows instead of 200,000 | builder 20% less, total unchanged | no |
| Bit packing by vector merges of neighbouring values | packing 20 to 50% slower, with or without gather instructions | no |
| Prefetching a frame before decoding it, a dictionary before using it, or each new buffer | each under 1%, or a loss | no |
| A cache of freed runs for each thread, so that batch buffers stay in the second-level cache; also with batches of 4,096 rows | 3% less in both cases | no: up to 12 threads would each hold over 1 MB outside the pool |
| Time slices of 4 ms; three times the exchange's backlog and window | within noise | no |

The lookup is left at about 19 ns, half of it waiting for memory. Not built: buckets of 128 bytes with their rows inline, and the overflow
in the present table. By arithmetic that saves 8% of the query, for 6% more memory and a second kind of table.

### Collisions at the end of the bucket

These figures are from Zen 5 cores of a machine with a load average of 50 to 90, where the same function varies by 30%.

Rows used to be sorted by hash, so one collision displaced every later row of its bucket, and a lookup read two
candidates. A bucket now holds one run for each slot and then its collisions. The first candidate is right for 92% of the
keys, and the others are prefetched and searched one block later. The builder sorts only those 8%.

| Change | Effect by itself | Kept |
|---|---|---|
| That layout, with blocks of 64 rows | Lookup 23.1 to 18.4 ns an event, in profiles whose totals also fell by 18%. The builder 3.6 to 3.1 ns, although its main function halved | yes |
| Stages in their natural order, instead of the comparison between the two prefetches (prototype) | 12.2 to 10.8 ns | yes |
| Blocks of 64 instead of 32 (prototype) | 11.1 to 10.5 ns, and 6.4 to 5.0 on a table of 8 MB | yes |
| Stages in reverse order, with a ring of 2 blocks or of 8 (prototype) | 13.2 ns for both | no |
| Prefetches fused into the address loop; two blocks ahead; hints T1, T2 and NTA | within noise, or worse | no |

The roofline is memory. A loop of nothing but prefetches and loads took 4.4 ns for one random line, 6.3 for two adjacent
lines and 8.1 for two random ones. A lookup moves 2.2 lines, so its floor is about 9 ns, and the prototype is within 20% of that. In
the engine, other operators also evict the directory from the last-level cache. Inline buckets of 128 bytes could save at
most 2 ns before their overflow and their larger size, so we did not build them.

## Narrower rows

A join that carries seven build columns and five probe columns, one of each text, at scale 0.02 on 2 workers of 200 MB:

| Change | Effect by itself |
|---|---|
| Dictionary codes for columns of up to 1,024 values | 2 bits instead of 15 bytes for `service_level`; 1.85 GB spilled, to 1.28 |
| A common divisor | 2.5 bytes less for a timestamp in whole seconds, by arithmetic |
| Output batches sized by their own columns, and passed on from 3,072 rows; filtering with AVX-512 | `memmove` 13 to 7 ns an event, for 3 ns of filtering. Slices had been just too small, and were concatenated again |

A dictionary is collected while the build rows arrive, and compares text, not only hashes. Encoding a row later needs only its hash.

The hash of a composite key is a bijection of the last integer once the other keys are fixed, so that integer is not
stored or compared. Other keys had a fingerprint of 20 bits. That gave some table a false duplicate in nearly every large
join, which put all lookups on the slower path for duplicates; they now have 35 bits. Short text stands in its row, and is compared there as words:
10 ns an event in `string_join`, against 18 for gathering and `memcmp`.

## When most of the table spills

On 4 workers of 200 MB at scale 0.1, 70% of the partitions are cold. `route_day` took 28.6 s and 143 CPU s, against 10 to 13 s with
16 GiB caps. These are single runs on a loaded machine.

- Each cold pair swept all 180 days by itself. The partial aggregation, which relies on few days being live, emitted 111 million
  rows instead of 22 million.
- The hot key's pair ran on one lane for 3 s while the cluster was idle.
- A full write buffer was written under its partition's lock. Every batch touches every cold partition, so both lanes stopped.

| Change | Wall, s | CPU, s |
|---|---|---|
| Rounds of many partitions; writes outside the lock; a third drain lane once the query has spilled | 28.4 | 130 |
| A direct aggregation table that tolerates a refusal and a jump in its keys | 19.6 | 109 |
| Lanes leave a round's table building one by one, so that more tables fit | 16.6 | 92 |
| Cold rows skip the lookup; write buffers of twice the size; victims also written outside the lock | 15.5 to 18.6 | 79 to 93 |

The last row's runs alternated with the row before it, which then took 18 to 24 s and 90 to 96 CPU s on a disk that other jobs used.

The first row disappointed. The table that a revocation evicts is still held by the lane that asked, so the first request is always
refused, and the aggregation gave up its direct table for good. Its hash tables then grew to 79 MiB and left the rounds no memory.

Starting the third lane at the first spilled byte was a mistake. Its aggregation table evicted further join tables, and on the standard
cluster the spill rose from 67 to 500 MB. It now starts once the query has spilled half a pool.

A background writer thread would also have hidden the writes. We chose the extra lane because it needs no queue, no completion
and no second path for errors. [Hiding spill I/O](spill-io.md) later reversed that.

## Match state

Stripes, eviction during a probe, repartitioning and role reversal all need to know which rows have matched. Separate
bitmaps would each need their own spilling and their own ordering rule. We store the flag as a last column of the row
instead. It packs to 0 or 1 bits, and one code path serves all ten join types. The cost is that a striped outer join
rewrites its streamed side once for each stripe.

## Hot keys across workers

See [hot keys](hot-keys.md), and [the cache](join-cache.md) for inputs in a similar order.
