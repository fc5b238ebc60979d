# What the bug round's fixes cost

3760657 against 6092bbf8, in turn, on a 32-vCPU AMD EPYC VM with no other work: one untimed round, then three. Each round ran `scripts/bench solo --repeats 1` and
`scripts/bench varied --burst` on new clusters, at scale 0.05. All 37 answers of each round were right, and no worker passed its cap.

| Seconds, each run | 3760657 | 6092bbf8 | Ratio of the medians |
|---|---|---|---|
| `route_day` | 2.34, 2.13, 2.35 | 2.09, 2.25, 2.08 | 0.90 |
| `parcel_rollup` | 3.22, 3.07, 3.38 | 3.11, 3.57, 3.18 | 0.99 |
| `undelivered` | 0.92, 0.91, 0.84 | 0.75, 0.86, 0.81 | 0.89 |
| `top_customers` | 0.50, 0.46, 0.53 | 0.44, 0.53, 0.48 | 0.96 |
| `depot_week` | 0.161, 0.160, 0.158 | 0.134, 0.169, 0.161 | 1.01 |
| `depot_day` | 0.013, 0.012, 0.011 | 0.012, 0.015, 0.014 | 1.17 |
| The `varied` burst | 18.6, 19.8, 18.8 | 27.2, 22.6, 20.3 | 1.20 |
| Its `route_day`, median | 16.0, 15.9, 14.7 | 24.4, 19.9, 14.5 | 1.25 |
| Its `depot_day`, median | 0.067, 0.055, 0.050 | 0.095, 0.062, 0.041 | 1.13 |

**The burst was slower in every run,** which was not traced. It varies much: two earlier benchmarks of the same kind gave 19.1, 23.7 and 17.4 s for f42007cb against 22.9, 23.0 and 19.9 s,
and 21.3, 21.9 and 25.1 s for d3e90b32 against 20.3, 22.9 and 22.5 s. d3e90b32 has the same worker and scheduler as 6092bbf8.

These workers have two threads. On a loaded machine, the wait for a join's cache took [up to twice as long](bugs/join-cache-hits-depend-on-timing.md) with 8 to 32. S3, Delta and Iceberg are not timed.

## Up to c218ada8

3760657 against c218ada8, in turn, on a 32-vCPU AMD EPYC VM with no other work: one untimed round, then three. Each round ran
`scripts/bench solo --repeats 1 --skip-duckdb` and `scripts/bench varied --burst --skip-duckdb` on new clusters, at scale 0.05 and with an empty partition cache.
All 37 answers of each round were right, and no worker passed its cap.

| Seconds, each run | 3760657 | c218ada8 | Ratio of the medians |
|---|---|---|---|
| `route_day` | 2.32, 2.21, 2.37 | 2.51, 2.42, 2.46 | 1.06 |
| `parcel_rollup` | 3.93, 3.58, 3.80 | 4.02, 3.62, 3.79 | 1.00 |
| `undelivered` | 0.98, 0.95, 0.97 | 0.94, 0.98, 0.99 | 1.01 |
| `top_customers` | 0.58, 0.50, 0.56 | 0.56, 0.62, 0.58 | 1.04 |
| `depot_week` | 0.176, 0.141, 0.169 | 0.176, 0.168, 0.172 | 1.02 |
| `depot_day` | 0.013, 0.011, 0.013 | 0.012, 0.013, 0.013 | 1.00 |
| The `varied` burst | 25.5, 22.1, 28.5 | 22.1, 18.5, 17.4 | 0.73 |
| Its `depot_day`, median | 0.050, 0.045, 0.055 | 0.060, 0.064, 0.059 | 1.20 |

`route_day` and the burst's `depot_day` are slower in every run. Neither was traced to a fix. Nor was the burst's gain, which no change aimed at.
S3, Delta and Iceberg were not timed, and most added requests are there.

## From c218ada8 to 939f0436

`python -m bench.phases` at scale 0.1 on such a machine, in turn, with exact answers. The later fixes are not timed on that many workers.

| `route_day`, each run | c218ada8 | 939f0436 |
|---|---|---|
| 16 workers, seconds | 3.06, 2.99, 2.89 | 2.90, 2.93, 2.99 |
| 400 workers, seconds | 9.13, 5.85, 5.95 | 6.36, 6.38, 6.28 |
| Their network threads, CPU seconds | 65, 44, 45 | 64, 64, 63 |

Apart from the first run, which was slow in every stage, **400 workers take 8% longer, and their network threads 44% more CPU time.** The probable cause is the probe of idle links that notices a cut in time; that was not traced.

## After 6c920124

Testers measured these on a loaded machine:

| Fix | Cost |
|---|---|
| A later table of `--data` is noticed | A one-row query of a stored table took 71 ms instead of 12 ms, with `--data` in a mock bucket of 50 ms latency |
| Several faulty workers fail no query | An error that every worker has ends a query after 29 s instead of 11 s |

Probing idle links only every 10 s was tried against the 8% above, and undone untimed: it loosened a documented bound.
