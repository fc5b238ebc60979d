# Transfers, waves and the leader in the fault check

The fault check had no `UPDATE`, `DELETE` or `MERGE`, its queries were too short to run in waves, and a coordinator's fault hit the leader only by chance.

## Runs

Both used `--scale 0.0003 --refusal-probability 0.02 --overlapping 0.7` and the additions, on 32 cores at a load average of 80 to 170.

| | Directory, seed 31 | S3, seed 32, ten chosen kinds |
|---|---|---|
| Faults, overlapping | 30, 9 | 10, 3 |
| Answers; with forced recovery; of those, retried | 2,331; 171; 33 | 706; 67; 3 |
| Confirmed transfers | 209 | 26 |
| Longest release | 13.6 s | 1.1 s |
| Queries with no end or restart for 60 s; the longest | 15; 75 s | 54; 113 s |
| Other violations | 0 | 0 |

- Directory: all 15 overlap two periods of over a minute with two of the four workers faulty. Each ended with the right answer. CPU shortage is the likely
  cause, but no run on idle cores has confirmed it.
- S3: all 54 overlap 97 s of `lose store's replies`. They are writes, an export and queries, for which the coordinator reads parts from the store.
  The likely cause is that reads and their wait for `part_read_permits` time out only on silence, so a store that answers some requests delays a
  verification without a bound. That is from reading the code. It is not fixed, and was not compared with an older build.

## Decision

The additions are behind `--extended`. In the default load they would add ten clients and change the seeded order of faults in CI, which has few cores.
Make them the default once both stalls are explained and repeated runs on two cores pass.

## Random queries under kills

A separate script compared random joins, windows, set operations, limits, `random()` keys and writes with DuckDB, under `recovery = force` and a kill about every second.
It found no wrong answer. A few queries logged `invalid plan: stage N differs in width from its spool`, discarded their outputs and streamed. The likely cause is
that `build_plan` widens a sender of retained rows to all holders, while a reader of its hot rows keeps a planned width of 1.

Two traps: DuckDB counts a row once for each match in `UPDATE ... FROM`, and without `memory_limit` one random query took it to 70 GB.
