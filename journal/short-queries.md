# The CPU cost of a short query

## Problem

In `peak`, six closed-loop `depot_day` clients took about 28% of the cluster's CPU. The goal was 3 ms a query on the
coordinator and 8 ms on the workers. The workers' goal is barely met, and the coordinator's is missed.

## Method

Scale 0.05 in tmpfs, 8 workers x 2 threads x 256 MiB, 6 clients, 600 queries, CPU time from `/proc`. The 16 cores had
a load average of 55 to 150, and one build's CPU time varied by 2x between minutes. Only builds that ran *at the same
time* are therefore compared, three times each. `peak` itself was not timed.

| Change | Process | Before, ms | After, ms | Kept |
|---|---|---|---|---|
| Page statistics, sparse index reads, conjuncts by selectivity | workers | 8.7, 8.9, 9.8 | 6.5, 6.7, 6.5 | yes |
| Planning threads, last failed conjunct first, one listing request | coordinator | 8.1, 8.1, 7.7 | 7.1, 7.3, 7.4 | yes |
| mimalloc, without huge pages | coordinator | 13.6, 12.9, 12.2 | 12.6, 12.3, 11.9 | no |
| One worker instead of eight, as a bound on saving the exchange | workers | 7.3, 6.5 | 6.5, 5.7 | no |

A build took 5 to 9 minutes, so the changes within a row were not timed alone. Profiles and counters separate them
in part.

## Workers

- **Page statistics.** Arrow's C++ writer puts bounds in each page header, which the scan reads anyway. The
  coordinator's pruner now runs on them. A day covers about 1.6 row groups but touches 2.6, and only the pages at its
  two ends still need their timestamps. The kernel's copy fell from 10.5% to 8.0% of the smaller total.
- **Sparse reads.** If at most one row in 32 is still selected, a column's indexes are read at their bit offsets, and
  the rest are skipped by run. Unpacking fell from 8.6% to 3.4%, and the dictionary filter's table lookups from 10.9%
  to 0.5%. The threshold is an estimate, and was not tuned.
- **Conjunct order.** Dictionary conjuncts run in the order of their last selectivity. `depot_day` already has the
  best order, and gains nothing.
- **tmpfs** refuses `RWF_NOWAIT`. Every page read thus cost two system calls and gave up the task's CPU, so the
  scheduler did not count a scan's time until its next yield. The scan now recognizes tmpfs. `route_day`'s CPU time was
  0.94 and 1.01 of what it had been, which is within the noise.

What remains is flat: the network thread 25%, Snappy for the timestamps' dictionaries 9%, the copy 8%.

## Coordinator

- Parsing and both planning steps each mapped and unmapped a 256 MiB stack. Planning now has threads with such
  stacks, and short text is parsed on the caller's. They share the session state instead of copying it twice. Page
  faults fell from 50 to 4 a query.
- Row group selection tests the conjunct that failed last before it converts the other columns' bounds.
- A local directory is listed without a parallel `HEAD`. Context switches fell from 31 to 26 a query.

What remains, by a call graph: creating, syncing and linking the manifest 20%, DataFusion's name resolution and type
coercion 16%, context switches 7%, the workers' sockets 7%, row group selection under 5%, listing about 6%. Reaching
3 ms would take a cache of parameterized plans and a group commit of manifests. Neither was built.

## What failed

- The guess that thread wake-ups dominate. With 2 runtime threads instead of 16, switches fell from 32 to 25 a query,
  and the CPU time did not move.
- mimalloc gained 2 to 7%, too little for another C dependency. With its default huge pages the coordinator's RSS was
  324 MiB instead of 97, because each of 124 blocking threads has its own heap.
- The first version trusted page bounds whose column order the footer declares as unknown. A split now says whether
  the footer's bounds were usable.

## Delivering a large result

`route_day`'s 720,000 rows are 30 MiB in 8 parts, and 44 MiB as text. From the last write of a part, the manifest took
16 to 32 ms, and the first row 11 to 46 ms more. The last row came 80 to 200 ms after that, and libpq used 86 to 207 ms
of CPU on one thread in the same runs. The client is the limit, so nothing was changed. A client that discards the
bytes still took 110 to 190 ms on the overloaded cores, so the server's own limit is unknown: encoding costs 140 to
260 ms of CPU, on four threads.
