# Avoiding a slow spill disk

The rule described here has been [generalized to CPU and network](one-scheduler.md#slow-workers).

## Problem

The [fault check](fault-check.md) froze one spill disk for 85% of the time, in stalls of 0.3 s. No access reached the
10 s timeout, so the worker stayed in use, and in 2 of 5 such faults queries were unfinished after 60 s.

## Options

Only the last was built. The others failed on reasoning.

| Rule | Why not |
|---|---|
| A shorter stall timeout | Eight workers that queue 1 MiB writes on one healthy disk also wait 0.3 s. |
| A minimum throughput | No value suits both a hard disk and NVMe, and a cluster below it would restart every query. |
| The share of time spent waiting, against the peers' | The peers of a worker with a hot key are idle, so its healthy disk would look slow. |
| Speed against the disk's own history | It misses a disk that is slow from the start, and blames all disks when all slow down. |
| **Work per busy second, against the median of all workers** | Load does not lower it, and the median moves with a common cause. |

The worker only counts: two clock reads and two atomic additions for an access of up to 1 MiB. The coordinator decides.

## The threshold

I expected a frozen disk to be 40 times slower, and chose a factor of 4. With 2 GB of spill a query, that missed 2 of 3
faults. A freeze lets reads through, and the writes catch up between freezes. Heartbeats of two runs on a loaded machine, in which
the disk was busy for 0.4 s or more:

| Disk | Speed over the median |
|---|---|
| Healthy | 0.63 to 1.87 |
| Frozen for 85% of the time | 0.05 to 0.67, mostly 0.15 to 0.35 |

A factor of 2 separates them, but by arithmetic the mix of access sizes alone can change a healthy disk's speed by 2.7. So 2 applies
only to a second with an access of over 100 ms, and 4 otherwise.

## Details that changed on paper

- Summing a 10 s window makes a paused worker look slow, because the pause falls inside an access. Heartbeats vote instead,
  and a pause has one vote.
- A smoothed median lags for about 20 s when all disks slow down together, in which time every one is below it. The median uses
  each disk's latest active second.
- A wrong verdict must not cost an answer, so a restart for a slow disk is counted apart from failures.
