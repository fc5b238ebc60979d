# Running plans over ranges of cached buckets

**Problem.** With both inputs on the worker, a join can run a few buckets at a time and need not spill. A cold `route_day` costs 77 ns an event where it spills.
The warm one should cost 0.4 of its cold time, and ideally 0.2. A C prototype builds, probes and aggregates decoded buckets in 10 to 13 ns.

## The loop

| Option | Verdict |
|---|---|
| All threads work on one range, with the usual pipelines | Not built. A range takes a few milliseconds and has four pipelines, each of which ends at a barrier |
| A fused operator for a join under an aggregation | Not built. Every join type, window and spill path would exist twice |
| **Each thread runs the ordinary operators on ranges of its own** | Chosen. Stateful operators see one lane. Compiled expressions are shared |

The price is that a worker with 41 buckets keeps 32 threads only 64% busy (arithmetic). A fill sends each row's section number, so relays need neither keys nor hot hashes.

## Measurements

Scale 0.02 on 8 workers x 1 thread x 200 MB, where the cold plan does not spill. Figures are the workers' CPU nanoseconds for each of 120 million events, as medians of three runs.
The text join has a third of the events, so its figures compare only with each other. **The 32 cores had a load average of 70 to 230.** Compilers evicted the shared cache all the time,
and equal runs differed by up to 20%. Nothing here was measured on an idle machine.

| | `route_day` | `parcel_rollup` | Text join |
|---|---|---|---|
| Cache off | 59 to 63 | 51 to 62 | 48 |
| The loop, with unchanged operators | 48 | 32 | |
| With the changes below, and 4 MiB for a range (three series) | 35 to 37 | 20 to 23 | 19 to 21 |
| The same, but looking up every row instead of each run of equal keys | 37 | 25 | 21 |
| The same, but partitioning small build inputs and groups | 40 | 30 | 24 |
| The same with 2 MiB for a range | 51 | 28 | 22 |
| The same with 12 MiB | 32 | 19 | 19 |

These changes show only as shares of `route_day`'s profile:

| Change | Before | After |
|---|---|---|
| The direct aggregation counts a run of equal keys as one sample. It had taken `route_id` for a sparse column, and given it a dictionary | 15% | 0 |
| It decides on prefetching by the distinct segments of a sample. Runs and frequent routes had made scattered batches look local | 17% | 11% |

Testing only the directory first, where most probe rows miss, took one 7-day variant from 5.1 to 4.1 ns and left another within the noise.

## Wrong guesses

- **Ranges should fit the second-level cache.** Larger ones are faster. Each range costs a read for every segment, and sweeps the whole table of the aggregation above the loop.
  The size now follows the free memory, from 2 to 8 MiB.
- **Planner estimates can size ranges.** `parcel_rollup` was estimated at 119 million groups and has 18 million. Its small ranges spent over a fifth of their time in the kernel, so ranges now grow by their measured state.
- **Prefetching within the update loop would overlap more misses.** At 96 rows ahead it took 10.5% against 10.9% for a separate pass, and at 32 rows 14.7%. It was removed again; 2dcbddbf has it.
- **Giving the low slot bits to the date would put a parcel's events in one cache line.** 10.5% with it, and 9.7% without. It is in the same commit.
- **The probe would dominate.** Looking up each run of 5.5 events once gains nothing measurable in `route_day`: the repeated lookups had hit the cache.

## What is left

On 4 workers x 2 threads, warm over cold is 28 / 52 for `route_day`, 20 / 57 for `parcel_rollup` and 20 / 26 for `undelivered`. A later build gave 27 / 54 and 19 / 59 for the first two.
So `route_day` misses 0.4 wherever its cold plan does not spill. Its profile is flat: about a sixth each is decoding, the partial aggregation and the kernel, an eighth the join,
and 6% the allocator.

- In source order, an aggregation by date touches a few days at a time, and sends idle ones early. Above a loop it needs all its groups at once: 16 MB for `route_day`.
- A selective filter is evaluated after all columns are decoded, and without their dictionaries. That limits `undelivered` and the 7-day variants.
- Cached rows are ordered by hash, but tables use other hash bits. Equal orders would make building and probing sequential.

**The join cache stays.** It is 55 kB of code, and serves the queries that the partition cache does not: first uses, one-off keys and tables that exceed it. Its gain there was
[13% of the CPU time and 39% of the spilled bytes](join-cache.md). That was not measured again.
