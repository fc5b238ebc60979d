# The connection as the lease, and what heartbeats cost

## Problem

A worker must drop what no live coordinator claims, and a coordinator must notice a paused or cut-off worker, without
either trusting a clock across a pause.

## Options

1. **Heartbeat replies that list the live attempts.** This repairs a lost release, but TCP loses none, and the lists
   cost workers x queries bytes a second. Not built.
2. **Attempts belong to a connection.** Either end closes it after ten silent ticks, and both drop its attempts. A
   one-way cut ends the same way in either direction. Chosen.

Leases count the process's own ticks. With elapsed time, a resumed process whose timer runs before its sockets are read
would expire every peer. The simulation always runs timers first, and an 8 s pause of either side causes no retry.

For a cut between two workers, blaming the unreachable peer is wrong when the reporter is the isolated one. Reports
are kept as pairs for 30 s, and placement leaves out a greedy vertex cover of them, at most half of the workers. A disk
fault is a worker paired with itself, so it needs no second mechanism.

## Idle cost at 1,000 workers

`python -m bench.control DATA 8 1000`, with real worker processes on one 32-core machine that other jobs kept at a
load of 90 to 200, and the coordinator's own crates at opt-level 1.

| Heartbeats | Idle coordinator |
|---|---|
| Each worker ticks from its own start | 11.7% of a core |
| All workers tick on the wall clock's second | 4.7% |

I expected the 1,000 sends a second to dominate. `perf` gave them 21%, and `epoll_wait` and `futex` 33%: the cost was
waking up once for each heartbeat. Slower heartbeats would have cost detection time, and aligning them costs nothing.

## Dispatch

A message for many workers is encoded once, and each worker finds its own partition in the peer list. That list is
about 17 bytes a worker, so by arithmetic a 1,000-worker start sends 17 MB. A versioned roster cached on the workers
would remove that, and was not built: it is about 14 ms at 10 Gbit/s, for a query that is wide enough to take seconds.

## Simulating publication

The first simulation ran the store on Tokio's paused clock. That needs Tokio's `test-util` feature, which made test
builds recompile DataFusion. The commit loop now takes its I/O and its timer as parameters, and the simulation polls it
by hand. That also lets a paused coordinator stop in the middle of a commit.

## A query that kills workers

Four attempts bounded the damage, but every neighbour on those workers lost the same four. A dying worker cannot say who
killed it. Bisecting 31 queries takes five crashes, and more attempts for everyone let the culprit kill more workers. So only the
last attempt is isolated: queries with three lost workers run one at a time, for up to 30 s, which keeps the 60 s promise. In the
simulation all 30 neighbours then succeed. Coordinators do not talk, so one neighbour on each other coordinator can still fail.

## Old faults hid new ones

The vertex cover broke ties by connection number, and stops at half of the workers. After two repaired disk faults on four
workers, a third faulty worker could stay in use and take all four attempts of a query. The newest fault now goes first.
