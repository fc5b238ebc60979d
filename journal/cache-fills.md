# When and how the partition cache is filled

## Problem

A `varied` burst on 400 machines moved 600 GB of tables of 110 GB. Keeping shuffled rows removes that, but a fill costs more than one cold
query. So the coordinator must not fill for a one-off query, must fill once for a burst, and must keep its promises under faults while queries wait.

## Decisions

| Question | Chosen | Not built, and why |
|---|---|---|
| The unit of a fill | One execution for each segment, three at a time | One for the table: its sink would spill every row, and a fault would lose everything |
| Who retries a fill | Nobody. Its fault interrupts its waiters, whose retries ask for it again | Its own retries: a query would wait 55 s for the fill to fail, and then 55 s for itself |
| How long a query waits | As long as its fills progress. They have its priority, and may cost at most four times its own shuffle | A timeout from the estimate: under load, every waiter would start a cold shuffle beside the fill |
| Where it waits | Before the fair queue, but within its limits | In the queue: the class would come from the cold plan, and 48 waiters of one user would leave at once |
| The union of a burst's columns | A fill that has barely started restarts with the further columns | A delay before each fill, which a lone query would pay |
| Whether to fill | Rent or buy, with a balance for eight sampled files of each scan | A balance for each table: a sweep that reads each day once would fill every second day |
| What a fill may evict | Only what was unused during the scan's last six uses | Plain LRU, under which a cyclic workload pays a fill for every query |
| Small segments | Eight within a factor of eight are merged | A binary counter, which shuffles a row ten times for 1,000 appends, against at most four |
| Medium queries | They share passes if they read the cache | Leaving them alone: see below |

## Measurements

One run each, with one thread and 200 MB a worker, on 32 cores at a load average of 55 to 100. Only CPU times and bytes mean much. The warm path
was optimized further after these runs.

| 31 varied queries at once, scale 0.02, 8 workers | CPU s | MB shuffled |
|---|---|---|
| Cache off | 49 | 4,531 |
| Empty cache: 12 fills, each with the union of the columns, took 23 s of it | 68 | 2,790 |
| Other queries, cache off | 47 | 4,421 |
| Those, warm, while only long queries shared passes (off took 56 in that run) | 55 | 310 |
| Those, warm, with medium queries sharing, and no stored positions | 32 | 139 |

A warm `route_day` is estimated at under a second, which made it medium, so the cache had switched sharing off.

| Scale 0.005, 64 workers | MB of fills | Of the first fill |
|---|---|---|
| The second `route_day` | 563.9 | |
| One worker is lost | 9.6 | 1.7% |
| It returns | 0 | |
| A 65th is added | 9.3 | 1.7% |
| All restart in turn, with no query meanwhile | 0 | |

| 26 clients in a closed loop for 20 s, warm, scale 0.005, 4 workers | CPU s a query | Slowest `route_day`, s |
|---|---|---|
| One coordinator | 0.39 | 9.9 |
| Three | 0.45 | 12.4 |
| One, and a new file of 2,000 rows each second | 0.35 | 8.7 |

A new file's fill took 3 to 8 ms of CPU time, and queued for at most 26 ms. Five groupings on different keys, which needed about four times the cache, took
47.7 CPU seconds for 20 queries without it, 42.2 from empty, and then 32.6 with no further fill.

## Wrong guesses

- I reused the phase `Blocked` for waiters. The scheduler revises that phase at each tick, so a query was planned four times in two seconds, and then ran cold
  beside its own fills. Every test passed, since their fills took less than a tick. The simulation now has slow fills.
- A waiter first inherited every fault of its fills. In the simulation, a query then failed at its fourth storage error after fewer starts of its own. It now
  inherits only what its own shuffle would have met.

## Open

- Coordinators do not see each other's pending fills. Three that share a burst on an empty cache ran 11 fills for 5 segments.
- Coordinators do not share passes, which is the 15% above.
- A segment with a removed file cannot be completed, since its row counts include that file. Moved buckets and new columns then cost a whole new segment.
- The planner priced the events' fill at 9.8 CPU seconds and a warm query's saving at about 8. On one machine they were 15 and 1 to 2, so the policy fills too early there.
- Seeds 383, 1046 and 1488 of `promises_hold_with_fills_under_random_faults` fail, among about 820 extra seeds. Each is the open case of
  [fault-policy.md](fault-policy.md): a query that a fault has hit is preempted, and then waits without a deadline. That had 1 seed in 2,700. A guess is that
  restarts which wait for fills become overdue, and so preempt, more often.
