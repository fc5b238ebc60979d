# Estimates from samples, and the choices that depend on them

Times are on a shared machine whose load changed them by up to 30%, with old and new binaries alternating.

## Problem

Footers give no frequencies. `event_type = 'exception'` was estimated at a seventh of the rows and keeps 2%, so
`top_customers` expected 856 million events for 120 million. A week or an hour of a timestamp counted as many groups as
the timestamp has values. Merging queries decides by these figures too.

## Options

**Dictionaries** give the values but not their frequencies, and many columns have none. Not built.

**A sample, decoded by the coordinator** with the workers' reader: 4,096 of the first 131,072 rows of four row groups.
The row groups are those with the smallest hashes, so overlapping date ranges and growing tables mostly hit the cache.
Each chunk is cached alone, since row positions depend only on the row group's size. Predicates are evaluated together,
which captures correlation. `top_customers` at scale 0.02 now estimates 2.20 million rows for 2.40 million events and
2.37 million joined rows. `depot_day` has no join, so it reads no sample.

Four prefixes say nothing about a sorted column. Its sample is discarded if two quarters of it have disjoint ranges, and
the row groups' bounds serve as a histogram. Interpolating between the overall bounds, as before, was off by 2x for
`January OR June`, because pruning had removed the middle.

## Wrong guesses that better estimates exposed

- The smaller *scan* was taken to hold the primary key. Seven days of events are fewer than the parcels, so their join was
  estimated at 43.5 million rows for 11.5 million. Whole tables' sizes now decide.
- TPC-H 9 chose a new order in which a composite key took its columns from two tables, and fell to 4,003 rows for 32,160.
  Equal columns are now taken from the table that has most of the key.
- Thirty days of events are narrower than the parcels, and became the build side, with 5% of their rows on one worker.
  Join keys are now sampled for a hot value, and the others' idle time is charged. On 8 workers at scale 0.05, five such
  variants took 0.69 to 0.83 of their time. On 4 workers, neither side was clearly better.

## Aggregation before a join

On 4 workers at scale 0.05, summing parcels by the customer's name fell from 5.9 to 1.7 CPU seconds, and by the route's
region from 0.80 to 0.35. TPC-DS 11 and 22 fell from 0.83 to 0.39 and from 0.36 to 0.12; the suite's geometric mean by 5%.

Only a join's *output* rows count as saved. Below a selective join the grouped input could become the build side, and lose
its run-time filter. TPC-H 10 would probably gain, but its 3 rows for each customer come from a correlation that no estimate sees.

## Re-planning: not built

What samples cannot estimate is `HAVING`, and its error shows only after the aggregation, which is most of the query.

| Query | Estimated; real rows | CPU of the badly planned join | CPU that a restart would repeat |
|---|---|---|---|
| Parcels with exactly six scans, scale 0.02 | 7,707; 2,803,714 | 0.9 s | 9.9 s |
| TPC-H 18, scale factor 10 | 18 million; 624 | 0.2 s | 2.9 s |

Bloom filters absorb an overestimate, since they shrink to their real keys. An underestimate causes a large broadcast,
whose cost grows with the workers; it was measured only on 4. Wide clusters may still need a change of plan there.

## Width

`estimated_cpu_ms` now includes the frames and bytes of each exchange, from the model that chooses relays. It is not
calibrated on a wide cluster.
