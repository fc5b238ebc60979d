# Keeping finished work

## Problem

Any fault restarted the whole query. One kill at 80% cost 1.6 to 1.9 times the query, and a query that took longer than the time between
faults failed or never ended.

## Options

| Option | Outcome |
|---|---|
| Repair a running exchange | Not built. The deadlock argument and the row counts both assume that an execution fails as a whole |
| Senders keep a copy of what they stream | Not built. A join probes while its sender scans, so a fault still loses the join, which is 60% of a cold `route_day` |
| Receivers keep their input | Not built. One lost worker then needs a scan of every file |
| Waves of probe splits that stream into a join | Not built. Every wave rebuilds the table, 13% of `route_day`, and every worker holds a part of every wave's output |
| Cut the plan at its exchanges, and run each step in waves whose outputs stay on the sender | Chosen. A wave is an ordinary execution, so slots, fencing and cancellation needed nothing new |

What made it small: a stage of several partitions is already correct for any assignment of splits or buckets, so W waves on N workers are
one stage of W x N partitions. Only a stage's leaves need analysis. One rule covers hot-key branches and shared subqueries: an exchange is cut only
if nothing else connects the stages below it to the rest.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Hot keys | A wave that finds any has one joint output, lost with any of its workers | Planning without them, which costs every run to save one wave after a fault |
| Bloom filters | A step of their own | Rebuilding in each wave of the probe scan repeats the build's shuffle. Building in the build scan's waves leaves a full-size shard for each wave and worker |
| The size of a scan's wave | It takes splits until its time is over | Estimates, which ignore the cost of expressions |
| Net progress | The interrupted units are done, and so are 2 s of waves | Any finished wave: recomputation always finishes, so a query that crashes workers would never fail |
| A draining worker | It serves its outputs until its timeout | Moving them. Waves are sequential, so all others would idle during one worker's copy |

## What retaining costs

At scale 0.02, with one thread and 200 MB for each worker, in one run each. Other jobs kept the machine at a load of 15 to 200, so elapsed times
are unreliable, and CPU times vary by about 30% between runs. `force` makes three waves of a step, so they are far shorter than 4 s.

| Statement | Slices | CPU seconds, streaming | In waves | Elapsed ratio |
|---|---|---|---|---|
| Cold `route_day`, 8 workers, no spill | 64 | 7.7 | 10.9 | 2.06 |
| The same | 32 | 7.3 | 8.0 | 1.01, under heavy load |
| On 2 workers, with the join's cache | 64 | 6.0 | 7.2 | 1.44 |
| The same | 32 | 8.0 | 7.7 | 1.38 |
| Three joins, 8 workers, no spill | 64 | 15.8 | 24.7 | 3.45 |
| On 2 workers, which spill 4 GB | 64 | 20.6 | 21.1 | 1.30 |
| The same | 32 | 23.3 | 17.6 | 1.14 |
| Warm `route_day`, 8 workers | 32 | 3.0 | 4.3 | 1.15 |

The runs with 32 slices also scale each wave's row estimates to its buckets; the two changes were not measured apart. 32 slices give pages twice
as large, and partitioning has a vector path up to 48.

A cold `route_day` writes 13 bytes an event, and eight workers on one disk wait for that. So a plain shuffling join does not meet the bound of 1.15,
and streams unless it is very long or has been hit twice. One late kill still repeats such a query. The warm cost is fixed for each wave,
about 0.05 s a worker for its partial groups.

## Wrong guesses

- I expected smaller build sides to pay for the disk. They do in CPU time, but only where the streaming join spills its probe input.
- I expected the planner's estimate to find long queries. It ignores what functions cost, so a query now starts again in waves if its first 2 s show that it is long.
- Each wave lists its scan from the start. With the simulation's slow listing, skipping the finished splits took longer than the time between kills. A wave
  now lasts 16 times its predecessor's setup. A table whose listing outlasts the time between faults still fails.
- A worker that another query's quarantine had taken still served its outputs. The simulation found the two queries preempting each other for ever.
  A preemption now drops the outputs of workers that are not usable.
- A crash during the scan of a dimension was forgiven milliseconds later, so a query could crash five workers. Hence the 2 s.

## Open

- Shared passes stream. A step would need one output for each member, and a group would have to outlive its execution.
- Waves do not overlap, so each ends with its slowest worker.
- Senders decode retained pages and encode them again. Slices that each belong to one receiver could be sent as they are.
- A `UNION ALL` of scans could be one step for each scan.

## Why it is off by default

Waves were on by default for an hour. Under load, four existing tests then failed in some runs, since their endless queries now ran in waves.

| Test | Cause |
|---|---|
| A crashing query fails neither of two neighbours | A quarantined query gives up its turn after each wave. Also, a quarantine cannot end before the interrupted units are finished, so a long wave holds it for 40 s, until the others are overdue |
| The history has waits and retries | It takes the last started stage for the plan's last. Five of eight runs failed |
| A query returns to a larger worker; a task is retried early | The expected retry did not happen. Waves are the likely cause, but that is not confirmed |

Two changes were tried together: the next wave of a quarantined query asks first, and one wave's own CPU time can end a quarantine. The simulation's bucket that crashes its worker then
failed its test, so both were dropped. The default waits for a fix that passes both.
