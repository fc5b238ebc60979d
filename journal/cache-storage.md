# The partition cache's files

**Problem.** A warm `route_day` must read at most 10 bytes for each event, with a target of 6. The prototype read 18.5, of which the random 63-bit
key was 8. The query that fills the cache should cost at most 1.3 times a cold one. The worker has 200 MB, and its disk may fail or hang.

`cargo run --release --example measure_cache` fills and reads 2 million synthetic events in 2,048 buckets. The machine had a load average of 20 to 200 on 32 cores,
and one binary's times varied by 30% between runs. Byte counts are exact.

## Row order

| Order within a bucket | Bits of the key, and of the time | Bytes for each event, parcels included |
|---|---|---|
| File and position, with a dictionary for each block (estimated) | 19.5, 14.5 | 9.4 |
| Key hash, file and position, with runs (estimated) | 12.3, 17.7 | 8.9 |
| **The same, coding an integer key as the difference of its hashes** | 9.3, 19.3 in the example | **8.26**, measured at scale 0.02 |
| The same with dense ordinals (estimated) | 2, 17.7 | 6.4 |

The hash of one integer is a bijection, so a file that is sorted by it needs only the gaps. Key order also lets a join probe once for each run, and makes text keys
cheap: a 21-byte key reads 2.1 bytes for each event. It gives up pruning within a segment, which pieces of 1,000 rows could not use anyway.

Ordinals were not built. They need a dictionary that all segments of both tables share, with generations, and would still miss the target: the time, the depot and the
dwell time alone take 5.6 bytes.

| Column of the example | Bytes read | Offsets alone would take |
|---|---|---|
| Key: runs, hash differences | 1.16 | 8 |
| Time: divisor, differences with outliers | 2.41 | 5.1 |
| Depot | 1.33 | 1.25, without the alignment of requests |
| Dwell time: outliers | 1.91 | 2.1 |

Storing each row's position took 2.4 of 9.2 bytes. Nothing reads it, so it only orders the rows. A filter for deletion vectors will need it back.

## Layout and index

A request costs tens of microseconds, so a file in column order makes small ranges expensive, and one in block order makes a subset of the columns
expensive. Stripes of up to 1 MiB have both: a warm `route_day` makes 4,200 requests of 235 kB.

The first design kept row counts by bucket, and a worker-wide cache of indexes. One worker with 60 segments would have needed 4 MB for that. Now the section number is a
column of runs, which only a block at the edge of a range reads. The index lists only blocks, and each query loads it into its own revocable memory. Holdings
of different fills need no common row numbers: each becomes a stream of the same whole buckets, and the streams must end together.

Nothing is synchronized or renamed. A checksum covers each record's content, offset and file name, so a power loss costs a retry.

## The cost of a fill

| CPU ns for each row, in alternating runs | Before | After |
|---|---|---|
| Sort and write: branch-free ranks within bins, instead of a comparison sort of each | 44 | 36 to 42 |
| Sort and write: no stored position, 32 partitions instead of 64, gathering one column at a time | 31 | 26 to 34 |
| Read: lanes of 32 bits, and a list of the outliers' rows | 4.4 to 5.8 | 4.8 to 5.1 |

Partitioning takes another 6 to 8 ns, or 25 with a text key. The last two changes are within the noise of these totals. In profiles, the second took the real fill's gathers from 1.4 to 0.7 CPU seconds,
and the third took unpacking from 1.6 ns to under 0.5.

- The first rank kernel worked on arrays of 16, which the compiler vectorized across distances, with a horizontal sum for each row. It gained only 4 ns.
- 15% of one profile was page faults. They came from generating the input, not from the heap.
- The first fills seemed to spill 1.1 GB because three ran at once. In fact their query had stopped waiting, and ran cold beside them.
- The sort first reserved only its values. With hundreds of columns, each small buffer decoded to a batch that was mostly array headers, and the memory audit failed.

**The goal is missed.** On 8 workers of one thread and 200 MB at scale 0.02, the filling `route_day` took 18.7 CPU seconds, a cold one 8.0 and a warm one 4.0: a ratio of 2.3.
The cold query does not spill at that scale. The fill ships 2.0 GB instead of 1.2, since it includes the hot key and each row's file, position and bucket. The writer takes roughly 6 s, and
its profile is flat. Even a free writer would leave about 1.5, so the goal needs a query that consumes the rows while they are stored.

## Disk faults and memory

- Spilling's buffers and threads were not reused, since a hung cache disk would hold them. The cache has its own threads, and a task waits for them with a timeout.
- A file is opened for each access. A held descriptor would keep the space of a file that spilling has deleted.
- A restarted coordinator asks the first worker for every manifest, about 20 MB for a million files. The worker reads the next one only after it has sent the last.
- A cache of up to half the pool is read through the kernel's page cache, instead of a second cache in the pool. On 2 workers of 8 threads and 4 GB, a warm query took
  3.5 to 3.8 CPU seconds, and 3.2 to 3.9 with direct I/O. The loaded machine showed no gain in elapsed time. It should matter only where the cores outrun the disk.
