# Second copies of cached pieces

**Problem.** With one copy, a bucket could be read on one worker only.

- On 16 machines the slowest set a warm burst's time, while the others idled 28% to 47%. Losing one cost a scan of every file.
- A segment that had lost a file could not be completed at all, and a rolling restart under queries shuffled about every row again.
- On 400 machines (e02a4eb1) the cache never became warm. The coordinator logged 68 exclusions of slow workers, 38 of them within four seconds, and each
  moved buckets and so refilled all segments. With the noisy machines stopped, two bursts still refilled, with no exclusion in the log. The guess is
  that the late workers of a cached pass counted as occupied.

## Decisions

Only the chosen designs were built. The figures of the others are estimates.

| Question | Chosen | Not built, and why |
|---|---|---|
| When to copy | Afterwards, by one rule: a worker pulls what the map assigns to it and it lacks | Sending each row of a fill twice: 19 bytes and a sort for each row instead of 9 bytes and none, and it repairs nothing later |
| The second holder | A second sticky placement in the bucket map, in four ranges | Neighbours on hash rings, by rank among the owner's buckets: about 5 shares move at a loss instead of 2. A permutation of the buckets: its granularity must change with the cluster's size, which copies everything |
| Files | One for each transfer, from all its sources | One for each source: a worker that joins 400 has 41 sources for each of dozens of files, and a catalog of 800 |
| Blocks at the edge of a range | Copied whole and marked; the reader masks them | Decoding and cutting them, which needs the types and compute threads |
| Coverage | Judged by each bucket's one best holder, which has the most pieces | By any holder, for each scan: two scans could each be covered with no worker in common, as after a loss and an append |
| Balance | For each plan, a flow from the best holders along chains of holders | One step to the second holders: a lost worker's four would each get 25% more. Taking over buckets within an execution needs a protocol between workers |
| Speed | Stored rows for each CPU second within one stage, times the CPU share | The existing fixed computation, which uses neither caches nor memory. An execution's total CPU time, which a narrow final stage distorts |
| Slow workers | They keep their pieces and get fewer buckets, down to an eighth of the median speed | Leaving them out at 0.3: of 15 among 400, about two pairs share buckets |
| Obsolete copies | They age out | Deletion by a coordinator, which two with different maps would undo for each other |

## Measurements

Scale 0.02, one thread and 200 MB a worker, on one machine at a load average of 70 to 140, one run each. Every answer equalled the first. The fill shuffled 2,256 MB.

| 64 workers, `route_day` | Further fills | MB copied |
|---|---|---|
| The second copies, for 1,010 MB of first ones | | 1,065 |
| One is killed, and then one added | 0 | 92 |
| One is paused | 0 | 0 |
| Twelve restart in turn under queries | 0 | 0 |
| Sixteen drain at once under a query | 0 | 549 |

The minimum for the kill and the addition is 63 MB. The rest is probably edge blocks, since a lost worker's 256 buckets go to 63 others in fours.

On 8 workers with CPU quotas from 0.1 to 0.2 cores, six consecutive `route_day` took these seconds. A perfect balance would gain 1.55x.

| e02a4eb1 | 6.1, 6.3, 5.7, 5.3, 4.8, 4.9 |
|---|---|
| Balanced, with speeds that were learned before the quotas | 7.0, 6.1, 5.6, 4.5, 4.1, 3.7 |

With random speeds between 1 and 2 and one worker lost, a unit test finds the longest duration within 10% of the ideal on 7 to 400 workers, and within 15% on 1,000.

## Wrong guesses

- Dealing second copies until the quotas were full left the last node only its own buckets, and another node with over 1.5 shares. It now swaps them.
- Transfers first used the exchange's sockets, whose buffers the kernel sizes, but had no credit to bound them. In the test of a 10 Mbit/s link, an exchange
  then timed out once, probably behind a transfer. They now have fixed buffers of 128 KiB.
- I first took second copies to be enough for slow workers. The run on 400 machines showed that many are left out at once.

## Open

- If both copies of a bucket are lost, the fill still scans every file, and a segment that has lost a file is formed anew.
- Fills measure no speed, so the first warm query is divided by threads and weights alone.
- A slow cache disk lowers no speed.
