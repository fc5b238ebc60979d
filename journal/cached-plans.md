# Plans over the partition cache

**Problem.** The planner must find the scans that the cache can serve, say what that saves, and plan every operator on them exactly, although the rows of
hot keys lie on any worker. Figures are single runs at scale 0.02 on 8 workers of one thread and 200 MB, unless stated. The machine's load was 50 to 200
on 32 cores, so CPU times vary by about 20%.

## Finding candidates

| Option | Result |
|---|---|
| Record the scans under the cold plan's hash exchanges | Not built. It misses a join that the cold plan broadcasts or gathers, which includes nearly every test query |
| **Trace each key of a join, grouping or window down to its scans, and distribute the plan again as if they were covered** | The saving is the difference of two estimates of the same planner. It takes up to ten more distributions, for plans over 50 ms |

A composite key is reduced to its first column with 65,536 values. So `depot_week`'s `count(DISTINCT parcel_id)` by depot can read the layout of the joins.

The first estimate counted only the row groups that a filter keeps. Bounds exclude whole segments, and seven-day variants were then chosen warm at up to 2.3
times their cold CPU time (532 against 232 ms). One segment's rows are now added. With that and the join's faster misses, the worst is 1.4 times (430 against
316 ms, for 1 instead of 27 MB of traffic). Of 22 variants, 18 read the cache. The other four take 7 to 250 ms without it.

Estimates are 1.6 to 3.3 times the measured CPU time of cold plans, and mostly 1.1 to 2.1 times that of warm ones. The exceptions are one variant at 0.8, and
`parcel_rollup` at 5.6, since footers suggest a group for each row.

## Hot keys

| Option | Result |
|---|---|
| A special plan for each operator and join type | Not built. A region may have any number of them |
| **Plan the region a second time, with the estimates of the hot rows** | On 100 workers, the reads of events and their joins have a skew of 1.0 in `route_day`, its left join, `parcel_rollup` and `undelivered`. Their hot branches exchange at most 200 rows in one stage |

- The hot branch first came after the loop. Its broadcast starts only when all workers ask for it, so each waited for the slowest one's loop with its partial groups
  in memory. It now runs first. The gain was not measured by itself.
- `parcels LEFT JOIN scan_events` cannot broadcast its parcels. It sent all 6.0 million hot rows to one of 100 workers, because the rule for spreading hot keys
  divides rows by workers. In a hot branch it no longer does, and that worker gets 0.49 million. A full join still sends it all of them.

## Dimensions

The join order for cold plans is `events ⋈ (parcels ⋈ dimension)`, which puts an exchange into the loop.

| Dimension | Option | Result |
|---|---|---|
| `routes`, 4,000 rows | Spool it on every worker, and build it again for each range | 0.26 CPU s for 18 million parcels. After the loop it costs 7 ns for each event, which would be 0.8 s for all |
| `customers`, 400,000 rows | The same | Not built. It has about as many rows as a range |
| | Join it after the loop | Best for a few days of events. For all days on 100 workers it shuffled 119 million rows |
| | Join it to `parcels`, and exchange that to the cached events | 36 million rows there, but the build side is whole |

Both orders are distributed, and the cheaper one wins. The wrong one first won on 100 workers: a join's cost counted spilling as if one worker held all its
build rows. That is corrected only for a join with a cached input, since scheduling is tuned to the cold estimates.

## Memory

Each lane of a loop has its own operators. The memory audit found 5.4 MB unreserved for 200 aggregates on 32 threads, until the fixed memory counted them for each lane.

## Shared passes

| Queries, warm | CPU s, each alone | CPU s, shared |
|---|---|---|
| 5 `route_day` in one pass | 30 (five times one) | 8.0 |
| 4 selective variants in one pass | 2.5 | 1.4 |
| 17 variants forced into one pass | 17.7 | 25.3, with 561 MB spilled |
| The same, grouped by the planner | | 15.0 |
| 25 queries of `varied`, two seeds, after the operators' tuning | 44.6, 48.0 | 27.9, 28.4 (34.7, 41.0 without the cache) |

- Counting a shared aggregation's memory for each member split five `route_day` into two groups. Counting it once took a burst from 38.2 to 31.7 CPU s.
- Sharing a grouping by the cached key was built, never chosen, and removed. Its members would merge all groups outside the loop.
- For different snapshots, a column with each row's file would have needed changes to splits and to the cache's reader. A pass instead scans each class of
  files by itself, and a constant tells the mask which class a row is from. That also works without the cache.

## Not done: the partial groups

On 100 workers `route_day` exchanges 39 million partial groups, and sending and merging them takes 3.1 of about 13 CPU s. With 15 million events on each worker it
is 0.3 of 6.5 s and 8 MB for each worker. Every worker meets nearly every group, so no plan sends fewer, and relays only add a hop. They take 10 to 13 bytes each, of
which the keys have 2.5. Coding them in key order, with a width for each run of values, might halve that. It is a change to the page format.
