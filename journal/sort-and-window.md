# The sort and the window operator

## Problem

Both must finish with every reservation refused, survive revocation between any two steps, and handle rows of
several MB. A window's partition or frame may be far larger than the cap.

## Keys

`arrow-row` keys would copy every key, MB strings included, and two 64-bit columns already exceed a 16-byte prefix.
That was not built, except for range boundaries, which must compare as bytes. Instead each row is one `u64`: its
index, and as many key bits as fit once ranges, shared string prefixes and constant low bits are removed. Ties are
packed again from their own ranges.

The merge has no loser tree. It takes every cursor's rows up to the smallest last key and calls the same sort.
That was chosen for less code and for long tied keys; a loser tree was not measured. It costs 26-35 ns a row.

One thread, 6.5 million rows of four integers, CPU ns a row for run generation, best of 3, at a load average of
about 100. Differences under 15% are noise.

| Change | One key | Three keys | `row_number`, 64-bit partition key | Text key |
|---|---|---|---|---|
| First version: gather each page from all columns | 85 | 93 | 164 | 327 |
| Permute a whole column at a time | 51 | 66 | 179 | 285 |
| Preload the keys of ties (before, after) | 67, 58 | 67, 63 | 173, 108 | 316, 249 |

Comparing small groups one key at a time, and ordering floats in one pass, showed no gain above the noise there.

## What failed

- **A livelock.** A revoked merge put its runs back and restarted at the same fan-in. Under repeated revocation it
  rewrote its rows for ever, which the first test found. Now it first tries to regain its reservation, and each
  abandoned merge halves the fan-in.
- **Slices** were reserved at the size of their whole buffer: a top-100 peaked at 29 MB. They are now copied.
- **Equal intervals hashed differently**, so one window partition could reach two threads. They now hash by length.
- **A wrong guess.** I expected a dominant partition to starve the other threads of a window badly. With even
  arrival they had 24 runs with or without a margin. Only when their rows came last did the margin help: 7 runs
  against 12-14.

## Windows

Segment trees need the partition in memory, and a monotonic queue can grow to the size of the frame. Frames only
move forward, so every function is a cursor over a spillable spool: exact totals subtract the rows that leave, and
`min` and `max` use two stacks with a checkpoint for each block. Ordered aggregates are window functions that
answer in a group's first row, so they need no operator of their own and no join.

## Beside DuckDB

4 workers x 2 threads x 200 MB, each in its cgroup, against uncapped DuckDB with 8 threads. All answers were equal,
and the highest VmHWM was 156 MB. Single runs at a load average of 120-140 on 32 cores with a shared disk, so only
CPU seconds mean much. The text queries and the global rank read the parcels, which have 15% as many rows.

| Query | CPU s, 6 million events | DuckDB | CPU s, 60 million | DuckDB | Wall s, 60 million | DuckDB | Spilled MB |
|---|---|---|---|---|---|---|---|
| Top 100, three keys | 0.10 | 0.26 | 0.9 | 2.3 | 0.4 | 0.7 | 0 |
| Top 100, text | 0.07 | 0.07 | 0.5 | 0.7 | 0.3 | 0.4 | 0 |
| Top 1,000,000 | 0.80 | 0.95 | 7.1 | 9.2 | 3.4 | 6.2 | 236 |
| Sort with OFFSET, integers | 0.74 | 1.25 | 14.6 | 14.1 | 43.2 | 8.1 | 982 |
| Sort with OFFSET, text | 0.31 | 1.00 | 6.3 | 14.1 | 9.3 | 39.8 | 224 |
| `row_number` by parcel | 1.51 | 1.63 | 20.8 | 16.5 | 10.0 | 5.3 | 964 |
| `lag` by parcel | 1.76 | 2.07 | 25.6 | 21.3 | 19.3 | 10.3 | 959 |
| Sum and max over 1,000 rows | 1.49 | 8.32 | 17.2 | 80.4 | 13.9 | 29.3 | 393 |
| `rank` with no partition | 0.10 | 0.22 | 2.2 | 2.1 | 8.7 | 1.9 | 43 |
| Median by depot | 0.96 | 0.33 | 12.3 | 4.1 | 10.2 | 3.4 | 388 |

The first round of the same runs had `row_number` at 33.5 and the median at 16.2 CPU seconds. Both profiles were
led by comparisons within ties, which the changes above address.

## Left

- A large OFFSET and a window with no partition key run on one worker, whose last merge is one thread with
  synchronous reads. Those are the two worst wall times.
- The median sorts, where DuckDB selects in memory.
- A limit of more than half a run has no cutoff.
