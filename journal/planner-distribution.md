# Join order, stage width and hot keys

## Join order

Footers give row counts, bounds and at best a rough distinct count, so a column of hashed keys looks unique on both
sides of a join. The textbook divisor, the larger distinct count, then estimates `route_day`'s join at 90 million rows
instead of 600 million. The smaller count alone estimates an unfiltered join with TPC-DS's `date_dim` at 40 times the
fact table, because the facts use 1,823 of its 73,049 days. (Both are worked from the table sizes, not run.) The planner
takes the smaller source to hold the primary key, and divides by the larger of the smaller count and that side's
remaining rows. It estimates `route_day`'s join at 599 million rows.

The search is exhaustive up to 9 relations, after greedy steps. Semi, anti, mark and left joins take part as leaves
that can only be right inputs, so they run early if they are selective and late if not. Cross joins are considered only
if no plan exists without them.

Known miss: TPC-H 18's `HAVING sum(...) > 300` keeps 57 of 1.5 million groups and is estimated at 30%, so the plan
builds on `lineitem`. Only the workers' role reversal or a run-time filter can repair that.

## Semi-join reduction

If the small input's own rows are emitted (`EXISTS`), or the large input is aggregated first (a correlated scalar
subquery), the small input cannot be broadcast. The planner then spools it and broadcasts only its keys, to filter the
large input before its exchange. Its gain alone is not measured: the machine was too loaded to time it.
[Run-time filters](runtime-filters.md) have replaced it.

## Width

A stage gets one thread for each millisecond of estimated work, and enough workers for its state to fit a quarter of
their pools. That gave 400 x 400 exchanges for small data: at 400 workers each pair of sender and receiver measured 100
to 250 microseconds of CPU whatever it carried (`route_day` at scale 0.01: 12 CPU seconds on 8 workers, 72 on 400).
Width is therefore also capped at the square root of cost over pair cost. The cap changes nothing on 8 workers; its
effect on 400 is not measured here.

## Hot keys

From 16 workers, a hash join's probe side keeps the rows of hot keys on their senders, and a second join meets them
with a broadcast of the matching build rows. That costs two more exchanges in every such plan, so the minimum for each
stateful operator went from 256 to 128 KiB. If a join emits build rows, only the first branch can do so. That is right
only if every probe key reaches it once, which needs distinct hashes: one integer key, with NULLs dropped first, because
NULL shares its hash with one integer. `tests/execution/test_hot_keys.py` checks the answers; `scale-400.md` has the times with and without
the key. `wide-exchanges.md` has the plan's own gain.

The first version failed with "spool is missing" if the build side was empty: the join then skips its probe stage, which
had been assumed to run. The tests with hot keys all had build rows; running the SQL files on 16 workers found it.
On the freight data with 16 workers the 5% key stays under the router's threshold of twice the mean share, and the
second branch reads nothing.

## Memory estimates

They are rough. At scale 0.05, `parcel_rollup` is estimated at 529 MiB a worker against 120 measured, because footers
make `parcel_id` look unique, and `undelivered` at 45 against 85. A partial aggregation's table is not counted.

## A broadcast that cannot fit

Spilling was priced only beyond a quarter of the pool, so a table of half the pool and one larger than the pool cost nearly the same.
On 2 workers x 8 threads x 1 GiB, `route_day` spilled 3.5 GB and took 8.6 s. With a further cost beyond 0.7 of the pool, it spills
nothing and takes 5.2 s (three and two runs, with builds on the other cores).
