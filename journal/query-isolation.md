# Keeping one query from stalling the others

## Problem

All of these were reproduced on one worker of 200 MB, the last at 105 MB.

| Query | Result | Cause |
|---|---|---|
| 70 joins | 53200 after 30 s; a short query waited 29 s | One task needed 112 MB of scratch, and minimums queued behind it |
| A Parquet page just under the pool's size | The same | The check ignored the query's own minimum |
| Four `lag` and `lead` calls, one value of 4 MB | 53200, 126 MB | The estimate put the longest value in every result of one row |
| `DISTINCT` over 300 million rows | 53200 at 1.8 GB of a 2.8 GB quota | 96 bytes of memory for each extent, under a limit that all queries shared |

The rejected options below were rejected by reasoning, and were not built.

## Long pipelines

A stage boundary in the plan would store the whole intermediate result: a streaming query would then need a spill quota,
and a `LIMIT` would no longer end its scan. The planner also does not know the size of a join's build rows. So the cut is
made for each task. It runs a prefix into a spool, and the same lane runs the remainder before it reads on. At most one
task's output is stored, and its longest row is measured again instead of summed over the joins.

Cutting to the static scratch would avoid the pool altogether, but that is 7 MiB on one thread, so ordinary star joins would
encode their rows again. The limit is a quarter of the pool over all lanes, and at least 8 MiB.

## Large requests

Scratch was an account with a minimum, in the FIFO queue of minimums. Putting short queries first would not help, since a
small gzip file makes the large query short too. Refusing whatever does not fit beside the present minimums would fail a
query for its neighbours' sake. Now minimums never queue behind anything, and a request has no effect until it fits.
The timeout stays, because two queries can each wait on one worker for the other's minimum. It no longer runs while older
requests are being served.

## Windows

A static bound of the 8 MiB row limit would cost every window over long text 48 MB. A step instead measures a long row
before it builds it, and repeats one block's evaluation if it needs more scratch. That also removed the hashing of each row
for the estimate of `string_agg`.

## The extent index

Charging the index to the pool makes memory that cannot be revoked, just when the pool is full. Larger extents need larger
write buffers, and only move the limit. So the index spills, as trees of fan-out 8 that cost a 4 KiB write for every 7
extents. Operators do that only above a quarter of the budget, so that smaller queries do the same I/O as before.
The limit remains as a guard on the cap. The count now follows the number of spilling partitions, and a query with under
1/64 of the limit is never refused.

The first version named a child's file by its position in the parent's list of files, which a reloaded node shares with
its own parent. The tests passed because they fitted in one file; the query above failed with a checksum mismatch.

## Spill directories in memory

tmpfs accepts `O_DIRECT`. Counting its bytes against the cap would make spilling pointless, so the worker refuses it. An
overlay hides its upper layer's type. `mincore` would show that a page cannot be evicted, but so would any kernel that
only emulates the call; a mapped probe that raises `Pss_Shmem` has no such false positive.

## Results

One run each, on a machine with a load average near 100. A short query ran in a loop beside each.

| Query | Outcome | Time | Slowest short query |
|---|---|---|---|
| 70 joins | Rows | 1.0 s | 0.07 s |
| The same, 8 at once | Rows | 9.0 s | 0.09 s |
| The same, 3 at once at 105 MB | Rows | 6.4 s | 0.10 s |
| A page of 116 MB | 53200 | 0.1 s | 0.02 s |
| A page of 104 MB, 6 at once | Rows | 1.8 s | 0.05 s |
| Four `lag` and `lead` calls, 3 at once | Rows | 2.6 s | 0.06 s |
| Three `string_agg` results of 1.6 MB in each of 100 groups | Rows | 14.8 s | 0.08 s |
| `DISTINCT` over 300 million rows | Rows | 143 s | 0.22 s |

## Short queries beside the random plans

The [audit's](memory-audit.md) first 5,000 plans delayed a short query by up to 4.7 s in 8 of 500 clusters. The neighbours were queries that had been
estimated as short. Four of those seeds were replayed:

| Change, cumulative | Seeds still over 2 s |
|---|---|
| A small short query skips the memory rule of slots, has the reserve of minimums to itself, and revokes for scratch after 200 ms | 1 (3.1 to 4.9 s) |

That one has 16 threads and a 34 MB pool, and its neighbour's scans were blocked on the disk for seconds. Borrowed scratch, which cannot be revoked, is now limited
to half of the pool, and a short scan that is 200 ms old may pass the limit on live scans. The two were not tried separately.

## One reserve

Those exceptions had become four, and the one that revoked dropped its claim before it dispatched. One rule replaces them: each short query may have one task in a
reserve of four threads and half of the pool. It may claim that task's scratch by revocation, and keeps the claim. Making scans preemptible would have been simpler still,
but the tasks that hold scratch longest are in the middle of a batch. Dedicated static scratch would cost 5% of a small pool, and not fit wide queries.

| Check | Result |
|---|---|
| 600 random plans | The slowest of 3,263 short queries took 0.71 s |
| `depot_day` under `peak`, 4 workers, 20 s | p50 90 ms and p95 111 ms, against 89 and 120 ms. The new build also had faster kernels |

At first any task of a short query could enter the reserve, so four underestimated queries filled it with their surplus lanes. One of the 63 tightest clusters then delayed a short
query by 2.3 s. Only a query without a live task may enter now. Four replays of that cluster took at most 0.8 s, but so did those of the first rule and of the old exceptions.
Another cluster (seed 580) misses 2 s at a load average of 85 on 32 cores: in six runs each, its slowest query took 0.6 to 3.2 s with the reserve, and 0.4 to 3.9 s with the exceptions.

The queue sorted all waiting tasks at each yield, which is about a thousand with 31 queries on 32 threads. It now sorts queries. That was not timed alone.
