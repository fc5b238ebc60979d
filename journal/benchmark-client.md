# The benchmark's client, and how every answer is checked

## Problem

`peak` has 31 closed-loop clients, and 13 of them receive 720,000 rows a query. The time must end at the last row of
a real client, every answer must be checked, and neither may slow the other clients or add think time.

## Measurements

CPU seconds in the client for one `route_day` result (719,972 rows, 6 columns), on a heavily loaded machine:

| Step | CPU s | Holds the GIL |
|---|---|---|
| libpq receives all rows | 0.24 | No |
| psycopg's `fetchall` builds Python values | 0.84 | Yes |
| Digest: text values, `repr`, XXH3-128 of each row | 1.74 | Yes |

## Options

1. **One thread a client, with `fetchall`.** Rejected by arithmetic: 13 results at 0.84 s each queue on one GIL, which
   adds up to 11 s to a query, also to a 50 ms `depot_day`.
2. **Keep each `PGresult` and check at the end.** Rejected by arithmetic: libpq holds 16 bytes a value plus the text,
   about 100 MB a result, so a few hundred completions need tens of GB.
3. **One process a client, which digests between queries.** The digest becomes think time, so fewer than 31 queries
   are in the system, which flatters the engine.
4. **A pool of client processes (chosen).** The process reports its finish time as soon as `PQexec` returns, and then
   digests. The logical client takes another idle process at once. Processes run on the cores that the engines do not
   use, if there are any.

The digest is the sum of the rows' hashes, so it needs no sort; an ordered query hashes the row's index too. DuckDB's
side casts each column to text, which equals PostgreSQL's text for the workload's types. Reference digests are cached
by the files' sizes and times and the SQL text, because a run draws up to 600 different `route_day` queries, and each
takes DuckDB seconds.

## Reference answers from subtotals

Checking one `peak` run took 10 minutes, since each of 13,000 `depot_day` answers scanned a day, and 100 `route_day` answers take
DuckDB 5 s each. Drawing fewer distinct parameters would have changed the benchmark, and sampling would have checked fewer
answers. DuckDB now computes subtotals for 32 depots in one pass, and derives each answer from them. A test compares these answers
with those of the original queries. The digests are computed in a process pool, on all cores, after the cluster has stopped.

## DuckDB's concurrency limit

`route_day`'s p95 in one 30 s `peak` each, with the machine's other half busy:

| Limit | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| p95, s | 100.2 | 79.8 | 81.0 | 85.9 |
| Peak RSS so far, GiB | 17 | 20 | 24 | 34 |

In `workday`, the heavy class's p95 was 20.0 s at limit 2 and 22.4 s at limit 8, of 9 queries each. Limit 8 is better for the other classes:
`depot_day`'s p95 was 4.9 s against 15.4 s. Later runs use limit 2.

## Mistakes

- DuckDB was first timed through `execute(...).to_arrow_table()`. DuckDB warns that this copies the result once more,
  which biased the ratio in our favour; it is now `sql(...).to_arrow_table()`.
- The test of 31 running queries first polled `system.queries`. Whether a poll lands in the overlap depends on the
  machine, so it now compares the recorded admission and end times.
- That test, at scale 0.01 on 4 workers, found that queries at their minimum reservation overflowed the worker's spill
  extent index. None of the queries showed it alone at 200 MB.
- I planned the final runs by the speed of earlier ones. That VM's host was then up to 1.8 times slower (DuckDB's `peak` p95 was 148 s, against 80 s
  on another VM), so fixed numbers of runs pooled 97 and 90 completions instead of over 100. The time limit also cut off the check of `workday`'s
  answers and the baseline's `peak`. `--min-samples` avoids the first if one command may run for half an hour.

## Other runs of the published benchmarks

| Commit | Conditions | Result |
|---|---|---|
| 03f51d9 | the VM's other half busy, answers unchecked | `peak`: `route_day` p95 83.1 s, 1.04 of DuckDB's; 91.4 s with a worker killed. `workday`: heavy p95 0.82 of DuckDB's, of 9 queries. 200 MB over 16 GiB: 2.03 |
| f9a7efb | idle, files written by DuckDB | `solo`: `route_day` 5.5 s with 81 MB spilled, 0.71 of DuckDB's; `depot_week` 2.17; geometric mean 0.77 |
| 14cc293 | idle | The same `route_day` 6.8 s with 429 MB spilled, 0.68. `peak` for 60 s, unchecked: `route_day` p95 50.5 s, `depot_day` p95 124 ms against 11 ms idle. 200 MB over 16 GiB, on 16 cores: 13.1 over 8.3 s, 1.58 |

## Variants and lasting faults

Each variant is a different join, so subtotals cannot serve them, and DuckDB has to run every one. A client's queries therefore
depend only on the seed and the client, never on timing, and its pauses come from a second generator. A run with a fault, or on
another build, submits a prefix of the same sequences and finds their digests in the cache.

The slow link reuses the fault check's connection marks: nftables sets a packet's priority, and HTB on the private loopback
device queues it. A veth pair for one worker was not built, since it needs other listen addresses than the run without a fault.
At scale 0.005, `link=8` held the worker to 6.1 MB/s sent and 7.4 MB/s received, against 69 MB/s with `link=10000`.

The recovery time counts only queries that started before the first restart. A worker that is cut from one peer is used again
when its exclusion ends, so later restarts would measure the length of the exclusion, not the detection.

Polling costs the coordinator 5 ms of CPU time for `system.workers` and 13 ms for a full `system.queries`, on a loaded machine.
That is 3% of one core, and 9% with a fault, when attempts are polled every 0.2 s too. Both builds of a comparison pay it.
