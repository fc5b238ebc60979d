# The order and the frames of a burst on 400 machines

## Problem

In two warm bursts on 382 machines at e02a4eb1, a pass of four or five `route_day` started within a second and took 20 to 21 s, although it needed 400 to 620 of the burst's 3,000 CPU seconds.
A cached `route_day` is estimated at 0.98 s, just under the limit of the medium class. Full scans thus fell into two classes, which cannot merge, and lone queries of 170 to 320 CPU seconds ran beside
a pass that cost 100 for each member. The classes are inferred from the estimates and the timelines, which do not record them.

## Decisions

| Change | Reason | Not built |
|---|---|---|
| A cached plan is medium only under 0.33 s | Its estimate was 1.2 times its CPU time, and those of cold plans are up to 3.3 times | Merging across classes, which would put an interactive query behind every long one |
| A cached pass is ranked by its duration for each member | That order minimizes the sum of the waits | The same for cold passes: the join that they overtake would spill |
| Bloom filters go through relays | One took 76,000 to 160,000 frames, where a relayed exchange of that width takes about 15,000 | |
| A stage on over half of the workers, and at least 32, runs on all | The burst had widths of 246, 276, 281, 297, 321 and 343, each with other relay groups and so other connections | Fixed groups for narrow stages |
| After 30 s of waits for fills, a query awaits no more | Queries waited 50, 37, 32 and 6 s in turn, while noisy workers kept moving buckets | A limit of two rounds, which short rounds for new columns also use up |

The last three have no measurement of their own. 400 workers on one shared machine reached a load average of 480, and that run was stopped after one burst, by which each worker had 400 connections.

On 8 local workers the first two were measured together, in single loaded runs, and beside other changes to the cache. The slowest `route_day` of a warm burst ended at 0.68 to 0.78 of the burst's duration
with seed 3, from 0.95. With seed 2 it was last before and after, and with seeds 4 and 5 it ended at 0.91 to 1.0. A burst still takes 11 to 13 executions besides `depot_day`, as before.

From an empty cache, through three coordinators, a burst took 56.9 CPU seconds and 24.2 s. With the cache off it took 53.3 and 21.9 s, so the empty cache still loses. On 400 machines each fill has about one split
for each worker, and waits for the slowest. More than three fills at a time would hide that, but their rows would not fit in the pool; this was not tried.

On 64 machines that burst had not ended at 80 s. Three machines at 0.3 of the speed got a full share of each fill, and second copies besides. Those copies now wait until no query awaits a fill,
which was not measured. The full share remains: speeds are learned only from warm queries, and the bucket map follows a weight only after five minutes.

## A short query's CPU time on the coordinator

It was 12 ms with TLS on a loaded machine, and is unchanged. The profile is flat: planning threads 26%, the manifest's file 9%, context switches 9%, threads that list and describe files 9%, and the workers' sockets 8%.
No local change could give the required 3x. It needs a cache of parameterized plans, and a group commit of manifests.

## A restart in the fair queue

Seed 511 of the simulation with fills failed a query whose wait for fills a fault had interrupted. It had never been in the fair queue, so it entered it as a restart, and its deadline passed there. It now
leaves the queue at once. Seed 652 with groups showed that a requeued query must not become a restart merely because one of its workers is occupied. Seeds 0 to 3,000 of both then passed.
