# Overlapping passes

## The problem

400 one-core machines at 200 MB, with a warm cache, before this change:

| Run | Seconds | A worker's compute seconds | Idle | Written to disk, a worker |
|---|---|---|---|---|
| Three bursts | 19.9, 20.6, 12.7 | 3.2, 3.1, 2.5 | 67, 67, 60% | 3, 21, 2 MB |
| Two bursts with `sharing = off` | 29.2, 37.0 | 6.2, 8.0 | 56, 46% | 275, 534 MB |
| Closed loop, p95 of `route_day` | 33 | | 60% | |

The targets are 8 s for a burst and 10 s for that p95. A unit waited while one more urgent compatible pass was reading, so the passes of a class started
one after another, 1 to 2 s apart. Each left the CPUs idle during its start, input step and claims. Queries waited 9 to 16 s "to share a pass", and those behind
them up to 18 s in the fair queue. A `route_day` that arrived at 0.5 s started at 16.6 s. Without sharing nothing was held, and the workers spilled 110 to 220 GB.

## The choice

- **A unit with tasks waits behind three reading passes, not one.** A lone pass keeps a machine about 40% busy in its task step, so two would not fill it.
  Later units still wait, and can be merged. Workers still suspend a task whose state does not fit beside the earlier ones.
- **A leader never yields to a unit that runs.** That choice changed nothing, so the leader asked again: the cause of the livelock in [steps.md](steps.md).
  The special hold behind a barely started streaming execution is deleted. A pass that reads ahead of the leader is not offered to its merge, since it leads its own.
- **A worker gives no slot to a task that would be suspended behind four reading ones of its class.** The first rule holds for one coordinator and only with sharing;
  this one holds for all. More urgent requests still pass. That minimums and inputs of suspended tasks caused the spills is a guess.

No hold at all was rejected because of the runs without sharing. Raising `MAX_REQUESTING_COUNT` would only move the wait, since queued queries are offered to merges too.

**The gain has not been measured**, and three and four are not tuned. The simulation checks both counts.

## Why few queries merge

From the timelines and the planner's rules; the runs recorded neither classes nor estimates. None of this was changed.

- A pass over the cache must share a join, so `parcel_rollup` (no join) and `undelivered` (an anti join) always run alone.
- **Equal queries probably get different classes.** A user's first one or two `route_day`s are medium. They are charged to the client, which makes the next ones long.
  Classes never merge, and a medium query's cost counts eight times in its deadline, so those first ones run last, in a pass of their own: 135 of a burst's 1,280 CPU seconds.
  Each burst had such a pass among its last two. Merging across classes would need a rule for the group's share of the CPUs, and holds that cannot starve long queries.
- Many variants that ran alone read a week or a month, for 15 to 40 CPU seconds against 135 for the whole table. A pass reads the union of rows and columns, so they save little.
- The planner assumes 36 B for a partial group, where 11 is true, and penalizes a pass whose groups crowd the pool. Its part is unknown. Passes of 10 and 13 members did form.

## Open

One of about 320 further simulation seeds with steps failed the 60 s check for restarts: after a cut from its coordinator, a query waited for memory on the only worker.
It also failed without the workers' new rule, and not with the old holds, which give another history. Whether the check or the scheduler is wrong is unknown.
