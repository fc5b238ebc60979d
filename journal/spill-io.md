# Hiding spill I/O

## Problem

`route_day` at scale 0.1 on 4 workers x 2 threads x 200 MB took 15 to 16 s and 80 to 86 CPU s, against 7.5 s and 50 CPU s with 16 GiB caps.
It wrote and read 6.3 GB, and kept 5.5 of 8 cores busy.

Everything here ran on 8 cores of a 32-vCPU AMD EPYC VM whose other cores and disk were in use, and the same binary varied by 30%.
Wall times of single changes are therefore weak evidence. Bytes, rows and rounds are exact.

## Roofline

Direct I/O of 480 KiB from 12 threads, on ext4 over virtio:

| Buffer | Write, GB/s | Read, GB/s | Time for 6.3 GB each way |
|---|---|---|---|
| On 4 KiB pages | 0.94 | 0.81 | 14.5 s |
| On a huge page | 2.5 | 2.2 | 5.4 s |

I expected the transfer size and the queue depth to matter. From 128 KiB to 4 MiB, and from 4 to 32 threads, they changed the speed
by less than the page size did: the device's cost is by physical segment. `fallocate` gave a further third for writers that share a file, and
overwriting gave more. The worker's temporary buffers came from a full heap, of which a third was on small pages.

The other limit is CPU. A spilled probe row is partitioned, packed, copied three times and unpacked, and each round repeats the aggregation's
groups. That is about 20 CPU s, or 1.4 times the uncapped query even with no idle core.

## Changes

Each row was measured against the one before it, in two or three alternating runs.

| Change | Effect by itself |
|---|---|
| Fixed huge-page buffers, written by background threads | 17.2 to 15.5 s. It costs 4 MiB of pool |
| Write the fullest buffer once the buffers are half full on average | 15.5 to 14.2 s, and 85 to 77 CPU s. They used to fill, and then wait for the disk, all at once |
| Each lane replays its own part of the input's order | The partial aggregation emits 42 million rows instead of 66. No gain in wall time was seen |
| Read one chunk ahead, in steps of 8 chunks | **No gain**: the first read of each step was exposed |
| Flush the write buffers of later rounds before loading a round | 10 or 11 tables a round instead of 8 to 10; 6 or 7 rounds became 5 |
| No third lane | 12 tables a round. Together with the next two rows, the partial aggregation's peak fell from 56 to 30 MiB |
| Lanes leave table building only when one more table does not fit, in the first pass too; write buffers start at 32 KiB | 71 MB of tables after the first pass instead of 61, but the probe evicts most of the gain. No gain in wall time was seen |
| Load a hot key's partition during the probe | 6.13 to 5.84 GB. Its worker used to end 1 to 3 s after the others, and now ends with them |
| Keep unused files open for 2 s | The file system discards freed blocks, which had raised the last round's read latency from 1.3 to 6 ms. 16.4 to 14.4 s, within the noise, in a version that also reused them |
| Read three chunks ahead, in steps of 64 | The replays take 3.9 s instead of 4.4, with 1.5 of 2 lanes busy instead of 1.2 |
| Open `/proc/thread-self/schedstat` once for an access instead of twice | 17 to 9 µs, of an access of about 500. A descriptor for each thread would take 2 µs |

The journal of [the join's table](join-table.md) had preferred a third lane to a writer thread, for having no second path for errors. That path
is now one field: a failed write marks its file, and whoever next reads or extends the file gets the error. The third lane had also cost an
aggregation table, and so two of the join's.

I first reused idle files, since overwriting is faster. That keeps a query's file open for as long as the load lasts, which breaks the
promise that it is gone after 30 s, so at first only the delay remained. It was removed as well: its gain was within the noise, and a query
that spills in small pieces keeps a file open for each. We also blamed it for a failure of the fault check, wrongly: that was [a race in the check](fault-check.md).

## Strings

Scale 0.05, 4 workers x 2 threads x 256 MiB, two alternating runs.

| Change | `string_join` | `wide_join` |
|---|---|---|
| Before | 22.7 s, 6.6 GB | 28.7 s, 8.3 GB |
| A dictionary for up to 255 strings in a batch, and 4 bits a byte for an alphabet of up to 16 | 19.9 s, 3.7 GB | 23.1 s, 5.7 GB |
| All the changes above | 16.9 s, 3.5 GB | 21.0 s, 5.3 GB |
| Copies of constant size when gathering; vectorized bounds on lengths | 3.3% of the profile | 7.0% of the profile |

An alphabet covers numbers, dates and hexadecimal text with any prefix, so prefixes are not stored separately. A table's cost used to take a
partition's encoded bytes as the bound on its strings. That no longer holds, so partitions count their strings.

My first constant-size copy gained nothing: the compiler merged both arms of a `match` into one `memmove` of variable length.

## Result

Medians of three runs that alternate with commit 0d0acb8, with every answer checked. The new build also has other changes to the join and the aggregation.

| Query | Before, s | After, s | Reference, s | Ratio before | Ratio after |
|---|---|---|---|---|---|
| `route_day` at 200 MB | 16.0 | 11.5 | With 16 GiB: 8.7 before, 6.8 after | 1.84 | 1.70 |
| `string_join` | 23.7 | 17.0 | DuckDB: 17.8 | 1.34 | 0.96 |
| `wide_join` | 28.2 | 17.6 | DuckDB: 25.2 | 1.12 | 0.70 |

The target of 1.3 for `route_day` is missed. It takes 74 CPU s against 49, so hiding the remaining I/O would reach only 1.5.

## What is left

- Only 10 of 64 partitions stay resident. Of a pool of 120 MB, the final aggregation takes 29, write buffers 14, the partial aggregation up to 30,
  and 20 stay unused because building a table takes three times its size.
- Loading a round's tables keeps under one core busy, for 1.1 s in all.
- Not built: a dictionary of keys for each chunk. By arithmetic it saves 35% of the probe bytes, for about 10 ns a row, which would pay only on a disk
  under 1 GB/s. General compression has even less to gain from rows whose bytes are mostly a random key.
