# The input cache

## Problem

400 small machines read scale 1 from 64 MinIO servers. `route_day` needs about 95 GB of column chunks, and
the servers deliver about 20 MB/s each: MinIO reads whole 1 MiB erasure stripes from its peers for a request of 100 to
500 KB, so each delivered byte crosses the network five times. The join itself needs about 18 CPU seconds a worker.

| `route_day`, 15 million events a worker | Cold | Warm |
|---|---|---|
| 16 workers, 6 servers | 38 s | 10.9, 8.3, 7.9 s |
| 100 workers, 16 servers | 88 s | 18.5, 14.4, 13.1 s |
| 400 workers, 64 servers | unfinished at 160 s | 47.7, 32.5, 30.3 s |

A cold run stands in for a run without the cache; that was not timed separately.

## Storage

I first designed a ring file with checksums on the disk. The spill crate already had checksummed extents, direct I/O (the
page cache counts in a worker's cgroup), quotas and stall detection, so the cache is a second spill directory and a FIFO index.
It does not survive a restart, but neither does the worker id on which placement depends.

Prefetch blocks used to be sized by the other columns of the query, so two queries would have shared nothing. With a cache
the total is rounded up to a power of two, from 16 MiB. Queries in different size classes still store a chunk twice.

## Placement

| Version | Warm bytes from S3, of the cold run's |
|---|---|
| Rendezvous hashing; an idle worker steals at once (not kept) | 11 workers: 12%, 7%, 7%. 16 workers: 16%, 11%, 9%, 10% |
| Bounded loads; steal after an expected wait of 2 s | 16 workers: 12%, 5%, 5%, 5%. 100 workers: 12%, 8%, 7% |

I expected the first version to converge, because a thief's choice repeats. With 15 splits a worker, their Poisson spread and
machines that differ by a factor of two kept the tail different in each run. The second is only somewhat better: when
workers are busy with the join, a split takes about 1 s, so any queue of three counts as lagging. On 400 workers the stolen
splits saturate the servers for about 5 s at the end of each scan.

A coordinator therefore now remembers who stole each split, and gives it to that worker first. The split still counts for its owner,
so no other split moves. On 16 workers with faster servers (`scale-400.md`), the three runs after a cold one took 8.7, 7.5 and 7.4 s without
this, and 7.2, 7.5 and 7.0 s with it, on other machines. On 400, the first warm run is no longer slower than the next, and the servers
use 4% of a cold run's CPU time. Each coordinator learns separately.

Waiting for the owner would slow a cluster without caches, so workers say whether they have one, and others keep list order.

An excess of 2 splits a worker keeps 94% of 6,000 splits in place when one of 400 workers is lost (a Python model), but only 73%
of 400 splits on 20 workers. An excess of 4 gives 97% and 86%, and a longer tail in every query.

## Throttling

MinIO first ran with a limit of 31 requests a server, by mistake, and every query failed with status 429. The documented 15 s of
retries were really 6 retries, which ended after 1.5 s. Now only time limits them. That was tested against a mock server
and not again at size: the later run had no limit, and the overloaded servers then let requests time out instead.
`scale-400.md` describes how workers now back off.
