# An old store, and whose clock says so

## Problem

Start-up and each minute's collection listed all of `history/` and `catalog/` under one deadline of 20 s, and start-up replayed every
catalog version. Three busy days of history prevented a start. Expiry compared the coordinator's clock with the store's modification times, so
one coordinator that was 3,700 s ahead deleted every saved result.

## Results

The time until a coordinator answers a query, in one run each on a heavily loaded machine. The bucket is `harness.memory_bucket` with
100 ms for each request. Requests are counted until 4 s after the start.

| Store | 7eb0671 | Now |
|---|---|---|
| Bucket, 250,000 history objects | Exits after 21 s and 150 listing pages | 4.5 s, 12 pages |
| Directory, 250,000 history objects without subdirectories | 4.8 s | 0.8 s |
| Bucket, 5,000 catalog versions, first start | 37 s, 5,188 GETs | 10 s, 5,083 GETs, from 128 instead of 32 at once |
| The same, second start | 37 s, 5,188 GETs | 0.9 s, 8 GETs |

## History

Only the last option was built.

| Option | Why not, or why |
|---|---|
| Keys that count time downward | The newest come first, but expiry needs the oldest, and existing keys would have to be copied. |
| An index object | Coordinators would contend for it, and the previous release would not maintain it. |
| A prefix for each hour, everywhere | Existing keys still need a search, so a bucket would have two. |
| **Bisect a bucket's keys with `start-after`; give a directory a subdirectory for each 1,000 s** | Works on existing keys. The previous release lists recursively, so it reads and expires the new ones. |

## Catalog

The log cannot be trimmed: a deleted version could be created again, and the previous release refuses a gap. So the checkpoint is only a
cache. The set of ended queries, which permits deleting a table's files, grew by one for each `CREATE TABLE AS`, and would have made the
checkpoint grow with age. It keeps those that have files, and those of the last 1,000 versions, whose paused workers may yet write some.

## Time

| Option | Why not, or why |
|---|---|
| Refuse to start with a wrong clock | An outage instead of a loss, and a clock can go wrong later. |
| Age since this collector first saw the object | Needs no wall clock, but a weekly restart would keep the history forever. |
| **The modification time of a probe that was just written** | Both times come from one clock. It costs two requests a minute. |

History keys use that clock too. Otherwise a coordinator that is an hour ahead would fill the last 1,000 queries alone.
