# The main job on 400 machines

**Question.** What limits a warm `varied` burst at width 400, and how does it compare with edab888 on the same machines? One machine has neither their network,
their unequal speeds nor 400 cores, and 16 machines have a twenty-fifth of the peers, barriers and result parts. The scripts are rehearsed on 16.

## Method

Commit e02a4eb at scale 1: 1,731 files of 112 GB. 400 workers of one core at 200 MB without cgroups, with TLS and an input cache of 2 GB. Three coordinators of 8 cores, of which the clients
used one. One more such machine had the store, on MinIO, and the clients. Each worker's machine served its share of the files through nginx, with a static listing. The network is a software
tunnel on the machines' own cores. DuckDB computed every answer from pieces by `parcel_id`, and all that arrived were equal. The peak RSS was 182 MB. Each burst ran once.

The benchmark then started its client processes within the timing, which added up to 1.2 s to each query of a burst.

## Results

| Seconds | Workers | Slowest `route_day` | Last query | Slowest `depot_day` |
|---|---|---|---|---|
| A burst on an empty cache | 400 | **over 130** | over 130 | 2.8 |
| The next, with other variants | 400 | **over 130** | over 130 | 6.7 |
| `route_day` alone, after 18 noisy workers were stopped | 382 | 42.1, 5.3, 5.2 | | |
| Those two bursts again, in reverse order | 382 | 61.0, 23.4 | 61.1, 34.9 | 2.0, 2.1 |
| edab888's burst, with an empty input cache | 382 | over 150 | over 150 | 9.8 |

On 16 machines at scale 0.04, the slowest `route_day` took 36.1 s on an empty cache, then 13.9 and 10.9 s, and 18.7 s with three coordinators. edab888 took 30.4 s, with an empty input cache.

## Causes

1. **The cache never stayed complete.** About 15 machines lost 30% to 50% of their time to their hosts. One was left out or taken back every 5 to 30 s, each change moved buckets, and each refill scanned
   every file, for 18 to 50 s. Waiters went from one refill to the next. Both bursts on 382 started a refill too, although no worker was lost or logged as slow.
2. **One segment had no hot key,** because [its samples timed out](cache-missed-hot-keys.md#samples-that-time-out). That doubled each warm query.
3. The first fill took 50 s with the machines 38% to 53% idle. A segment had 464 splits for 400 workers, and so ended with its slowest.
4. A warm burst took about 3,000 CPU seconds in a dozen passes. A lone `route_day` took 311: 94 to aggregate, 93 to join, 85 to read, and 30 to exchange and merge.
5. For 40 s of the first burst, each machine received about 2,500 small packets a second, and spent 60% of its time in the kernel or its host.
6. Verifying and delivering a `route_day` took 0.8 s alone, and up to 2.9 s in a burst, where all results cross the one machine of the store and the clients three times.

## Wrong guesses

- I expected 16 machines to predict the warm path at 400, since each has the same data. They never had a worker that was left out.
- The hold was to take 15 minutes, and took 34. The reference answers waited for the slowest machine, and those of two further seeds were never finished.
  Its pieces should be reassigned, as a scan's splits are.

## Second copies on 64 machines

**Question.** With second copies, does the cache stay complete while real machines are noisy, paused, destroyed or on a slow link, and does balancing by speed remove the idle time?
Processes on one machine have equal speeds and no links. 64 is the fewest at which a worker shares buckets with only a small part of its peers.

Commit 6e6d027 at scale 0.16, in an incremental build whose coordinator had little optimization. The reference answers of seeds 2 and 3 were not finished in time, so **those are unchecked**. All others were exact.

| Seconds | Slowest `route_day` | Last query | Slowest `depot_day` |
|---|---|---|---|
| A burst on an empty cache, seed 1 | **over 80** | over 80 | 1.5 |
| `route_day` alone, warm | 2.8, 3.1, 2.6 | | |
| Warm bursts, seeds 1, 2 and 3 | 17.6, 14.7, 18.0 | 17.6, 14.8, 18.0 | 1.6, 1.1, 0.8 |
| Seed 1 twice, after one worker was killed, one paused and one limited to 30 Mbit/s | 34.0, 30.9 | 34.1, 38.6 | 1.4, 1.6 |

- No worker was left out for noise, and no query was retried.
- During the fills, three machines were saturated and the mean was 52% to 75% idle. The slowest later measured 0.31 of the median speed, but a fill gives every worker an equal share.
- The group of the `route_day` queries started first and ended last. It needed 1.6 CPU seconds of each worker, and ran for 12 to 16 s, since every later query outranked it.
- A warm burst saturated the machines for about 7 s. They were then 37% to 75% idle, while queries waited for the slowest.
