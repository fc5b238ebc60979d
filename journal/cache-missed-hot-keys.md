# Hot keys that a segment's sample misses

An exchange finds hot keys in every row that it sends. A segment's hot keys came from the first 16,384 rows of 16 row groups. In files
that are each sorted by the key, those are only the smallest keys.

With 24 such files of a million rows and a key with 30% of them, on 24 workers, the cached read had a skew of 7.9 in rows, and the
exchange 1.0. The skew grows with the workers. A grouping or join on that key and a second column is affected too, since the layout takes
only the first. With a spill quota of 8 MB, both failed with the cache, and spilled nothing without it.

| Option | Rows decoded for each segment | Outcome |
|---|---|---|
| Sample whole row groups | 16 row groups | Not built: on a small cluster that is the whole segment, on the coordinator |
| Always sample the i-th of n strata of the i-th row group | One row group, after skipping half of each | Not built: the skipped pages could make unsorted tables' samples time out |
| The same, only if the first rows are sorted | Unchanged for unsorted files | Chosen. The estimate stays unbiased |
| Refill a segment whose stored rows prove skewed | None | Not built. It is the only option that finds every key |

A sample can still miss a key, as when a row group's first rows are unsorted and unlike its later ones. So a cached plan that exceeds the
spill quota runs again without the cache. A query that exceeds it either way now fails one attempt later.

## Samples that time out

A segment's samples shared the planner's timeout of 2 s, and a late one was simply left out. [On 400 machines](main-job-on-400-machines.md), one of the 13 segments of the events
so had no hot key. One worker held 55 times the mean of the hot rows, and `route_day`'s first stage ended at 3.0 s instead of its median of 1.4 s, for as long as the segment lived.
A plan can be bad once, but a segment lasts. Its samples are now awaited, and 10 s without one fails the fill.
