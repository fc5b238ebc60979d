# CPU times, waits and progress

## CPU time

**Problem.** The operators' "CPU" was the time for which a task held a thread of the scheduler. On an oversubscribed core it added up to 2.3 and 3.0 times `cpu_ms`.
`cpu_ms` in turn left out all CPU time between a storage call and the task's next yield.

A thread's CPU clock is a system call, and a pipeline changes operators twice for each batch and operator.

| Option | Result |
|---|---|
| Read the clock at every change | Not built: its cost grows with the branches of a shared pass |
| Scale elapsed times once for each slice | Not built: the operator in which the thread was descheduled would get the whole slice |
| **Add elapsed time for 100 µs after a reading, and then read again** | At most 10,000 readings a second on each thread. Errors do not accumulate, and the test holds the sum to 3% plus rounding |

`route_day` uses the same CPU time [as before](bucket-map.md#routing). A first test assumed that queries and network threads are over 80% of a worker's CPU time.
With half of all memory refused, I/O threads had 24%.

## Waits

A lane records its waits for input, credit and a suspension where it awaits them. A task records the time from its first refusal of scratch, and its sleep after a storage call.
The rest of a task's elapsed time is a wait for a CPU.

At first, all time after a storage call counted as storage. On a shared core, a spilling query then showed 1 s of waiting for a CPU beside 5.8 s of CPU time, because a thread that wakes from a read queues for the core.
The kernel's run-queue delay is now subtracted.

No wait covers a lane that has no work left. To find skew, compare a stage's CPU time and waits with its lanes times its duration.

## Progress

**Problem.** Progress weighted the stages by their estimated rows, and advanced only with assigned splits and finished partitions. A stage that receives stood at 0 until its end.

Workers now report each node's rows and CPU time on every tick. Joins count the probe rows that are done, so spilled rows stay outstanding. The coordinator forecasts each node's
rows, and prices the remainder at that node's measured cost.

Scale 0.02, two workers of one thread, one run each on a loaded machine. The figures are percent at 30%, 60% and 90% of the elapsed time, and then the largest error.

| Query | edab888 | Now |
|---|---|---|
| `route_day`, spilling 200 MB | 4, 18, 34; 59 | 16, 54, 95; 17 |
| With half of all memory refused | 10, 21, 34; 62 | 10, 31, 56; 35 |
| In a shared pass of four | 12, 25, 86; 57 | 20, 54, 85; 14 |
| A join with `md5` of each row | 8, 13, 19; 78 | 28, 52, 86; 10 |
| `parcel_rollup` | 11, 25, 40; 57 | 23, 36, 51; 42 |
| A window | 25, 25, 62; 51 | 53, 87, 99; 31 |

- The first version stayed at half of the true fraction for joins. A `Union` counted no rows, in `EXPLAIN ANALYZE` too.
- `parcel_rollup` lags because the planner expects 119 million groups for 18 million, which shows only when the aggregation emits.
- A window runs ahead, probably because its output rows cost more than the input rows that price them.
- Progress follows CPU time. In the second row, its largest error against that is 21.

Keeping each thread's `schedstat` open cut a reading from 7.2 to 1.3 µs in Python. It was reverted: the soak test counts descriptors, and no query was measured to gain.
