# Two replicas of each bucket

**Problem.** With one replica, a bucket could be read on one worker only.

- On 400 machines the coordinator left out a slow worker 37 times in 14 minutes. Each time buckets moved, and their refill scanned every file.
- A lost worker cost the same scan, and a segment that had lost a file could not be completed at all.

## Decisions

Only the chosen designs were built, unless a row names a commit. The figures of the others are estimates.

| Question | Chosen | Other options |
|---|---|---|
| When to copy | Afterwards, by one rule: a worker pulls what the map assigns to it and it lacks | Sending each row of a fill twice: 19 bytes and a sort for each row instead of 9 bytes and none, and it repairs nothing later |
| The second replica | A second sticky placement, in eight ranges | Neighbours on a hash ring: about 5 shares move at a loss instead of 2 |
| What changes the map | A new node, which first replaces an absent one, and an absence of a minute | Adding the new node and later removing the old one moves three shares, in slivers |
| Its versions | `bucket_maps/N`, each created once | One object: two coordinators overwrote each other's changes |
| Files | One for each transfer, from all its sources. A block at the edge of a range is copied whole, and its reader masks it | One for each source: a worker that joins 400 has 41 sources, and a catalog of 800 files |
| Coverage and fills | By each bucket's one best holder: the most pieces, then not slow, then the owner | By any holder for each scan: two scans could each be covered with no worker in common |
| A best holder lacks what another worker has | Plans wait up to 10 s for the transfer | 1ca152b compared counts of pieces. Two workers with one table each had equal counts, and caused a fill |
| Slow workers | One with pieces is left out only under an eighth of the median speed, or for its disk. Even then the other replica serves | Separate sets of workers for cached and other plans: each plan is made for one shape, and is then merged with others |
| The rate of copies | Unlimited, one at a time | 8 MB/s while busy (c1bd3478): 17 s at full size, in which no range can move, for the same CPU time |
| Appends | The fastest workers scan them, a replica that is not slow receives them, and the other copies them at the next tick | Two fills, one for each replica: each is still an execution on all workers, and ends with the slowest |
| Large fills | Up to four segments in one execution, until each pair of workers exchanges 50,000 rows. That is one segment on 32 workers, two on 64 and four from 100 | Larger segments: a query of a few days would read more rows |
| Obsolete replicas | They age out | Deletion by a coordinator, which two with different maps would undo for each other |

## Measurements

`burst_under_churn`: 25 warm joins at scale 0.02 on 16 workers that share four cores, with a worker replaced twice in the time of a burst. Each row is one run, beside
other jobs at a load average of 60 to 250, so only bytes and CPU times are comparable. All but the first have the edit profile. One or two answers of each run
were compared with DuckDB's.

| | Time over the burst without faults | Failed | CPU s, without and with faults | MB shuffled | MB filled | Mean `shared_with_count`, of 3.8 |
|---|---|---|---|---|---|---|
| c4c2470c | 5.7 | 1 | 26, 127 | 12,697 | 2,446 | 1.0 |
| Replicas and [blame](blame.md) | 3.2 | 0 | 27, 106 | 636 | 63 | 2.6 |
| With claimed ranges; three runs, the last with a kill every 5 s | 8.7, 1.9, 5.2 | 0 | 25 to 28; 199, 52, 183 | 17,247, 374, 15,965 | 120, 13, 52 | 0.5, 3.8, 0.5 |
| Avoiding only workers that explain most faults; a kill every 5 s | 1.8 | 0 | 20, 31 | 378 | 20 | 3.9 |
| With steps that resume | 0.98 | 0 | 23, 25 | 420 | 0 | 3.8 |

The two collapses began once the kills had hit one worker's lineage twice, as far as the logs show: the queries then neither shared nor priced a fill. The later runs
were too short to meet that case.

`moving_slow_worker`, once, with claims and steps, at a load average of 75 to 225: the rate without the quota was 1.22 times that with it, against 3.4 to 4.5 for
c4c2470c on a quieter machine. No worker was left out, and nothing was filled.

The coordinator's costs for 400 workers and 40 segments of 8 columns, in one thread: 32,000 reports take 75 ms, a change of the workers or of their slowness 15 ms at
the next plan or tick, and an unchanged state 7 µs.

An earlier version (09429f0c) on 64 workers at scale 0.02 copied 1,065 MB for 1,010 MB of first replicas, 92 MB when a worker was replaced, and nothing in a
rolling restart. None of those caused a fill.

## Wrong guesses

- Dealing second replicas until the quotas were full left the last node only its own buckets. It now swaps them.
- Transfers first used the exchange's sockets without credit, and an exchange on a link of 10 Mbit/s timed out behind one. They now have fixed buffers of 128 KiB.
- I expected a gradual shutdown to keep the second replicas, as it does the first. Of 40 nodes that leave over a minute apart, 16% move, since a node forgets the
  second replicas of the buckets that it has owned meanwhile. They are only copied again.
- A transfer waited 5 s for its missing sources, to make one file. That also delayed the handovers that plans wait for, again at each report. In the fuzzer, waits of
  over 4 s were logged about 1,300 times in four histories, and 4 times in three once a handover skipped that delay and ignored failing receivers.
- Plans waited for any piece that only a silent worker had. With a commit every 2 s it mostly has one, so a pause stalled all queries for 10 s, against 2.5 s in c4c2470c.
- Larger fills do not avoid relays. `Traffic` chooses by the cost of a frame, and prices a byte at 1 ns, although the 400 machines' links took 10. Relays send each
  byte twice, so **that constant is the next thing to try for a burst from an empty cache.**

## Open

- Batches of fills are tested for their answers, but their gain is not measured: they begin at 64 workers with full segments.
- A fill is an execution on all workers, so a commit still waits for each one's slot and end, and a paused worker delays it.
- If both replicas of a bucket are lost, the fill scans every file.
- A segment that has lost a file is copied, but not extended: the pieces of a new column must have the same rows as the old ones. The writer could insert a placeholder
  for each row of the removed file, but the column's id must then name that file, for each segment of a read.
