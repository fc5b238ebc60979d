# The timeline of a query

## Problem

A query had only `queued_ms` and `elapsed_ms`. They could not tell a slow listing from a slow plan, name the worker
that held up a stage, or show that a client was reading slowly.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Whose clock | The coordinator's, when an event arrives | Workers' timestamps: they need clocks that agree. The price is one network delay in each finish time |
| Who holds it | The registry. The scheduler emits `Effect::Record`, from the one function that changes a `Phase` | The scheduler: planning precedes its part and delivery follows it, so two timelines would need merging |
| Shape | A sequence, in which beginning a span ends the previous one | Nested spans with guards: an error would close the span in which it occurred, and durations would not sum to the elapsed time |
| Bound on spans | At 48, the shortest two adjacent waits merge | Dropping the oldest or the shortest: either leaves time unexplained |
| Bound on stages | 32: the latest attempts first, then the longest stages | A time for each worker: 400 workers would multiply the size by 100 |
| Bytes and frames | Counted for each frame, under the lock that sending already holds | Counting in `Outbox::push`: it knows neither frames nor which bytes stay local |
| Delivery | The query ends as before. Its record is replaced if it is still unsaved, and otherwise appended again; readers already keep the newest record of an id | Saving the record after delivery: a cursor can stay open for hours, and a crash would lose the record. Keeping the query live: `elapsed_ms` would measure the client |

`QueryInfo` holds the stored `QueryRecord`, which flattens `QueryStatistics`. The JSON keys of format 1 are unchanged,
and builds ignore the keys that they do not know.

## Cost

| Measurement | Result |
|---|---|
| Building a timeline of 12 events and 2 stages, without the cluster's lock; best of 50 rounds | 0.5 µs |
| Encoding it as JSON | 3.1 µs |
| Its JSON for `depot_day` and `route_day`, on 3 workers | 0.8 and 1.3 kB |
| The coordinator's CPU time for a filtered read of `system.queries` with 1,000 entries | 15.8 ms, against 9.1 ms at 7eb0671 |

The last row compares builds that differ in much else, on a loaded machine. Encoding accounts for about 3 ms of it: system
tables are built before their columns are pruned. A full `system.queries` can hold about 9 MB of timelines, so the limit
on a result that the coordinator computes went from 8 to 16 MiB.
