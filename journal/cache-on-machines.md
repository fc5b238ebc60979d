# The partition cache on separate machines

**Question.** On one machine the network is nearly free, and eight workers share one disk. So that cannot show whether the cache gains the 2x on separate machines below which
the design is to be replaced, nor whether small machines' disks or the fills limit it. 16 machines of one core, with 15 million events each, have a production worker's data.

## Results

Commit dfd9c5e, scale 0.04, a cap of 200 MB without cgroups, TLS, a copy of the tables on each machine, and the store and the clients on a coordinator of 8 cores. The network is a software tunnel on
the machines' own cores, whose speeds differ by up to 2x. All 227 answers equalled DuckDB's, and the peak RSS was 184 MB. Each burst ran once.

| Seconds | Cache off | Warm |
|---|---|---|
| `route_day` alone | 4.82, 4.55, 4.83 | 1.60, 1.32, 1.44 |
| Its `cpu_ms`, in seconds | 23, 22, 22 | 9, 9, 9 |
| `varied` burst, the slowest `route_day`; seeds 2 and 3 | 16.5, 17.8 | 11.0, 8.5 |
| Its last query | 19.6, 22.3 | 11.0, 12.1 |
| The slowest `depot_day` | 1.06, 0.95 | 0.81, 0.90 |
| Machines idle, mean | 9%, 12% | 47%, 28% |
| The busiest machine idle | 2%, 1% | 3%, 7% |

Seed 1 warmed the cache, which then held 3.5 GB. **That burst took 26.2 s, longer than the two without a cache,** with the machines 41% idle. Repeated warm, it took 8.6 s.
The lone queries had seed 1's parameters. After a worker was killed, `route_day` took 4.17 s and then 1.6 s, and seed 3's slowest one 11.6 s.

## Conclusions

- One query gains 3.3x, but a burst only 1.5x to 2.1x, since cold queries already share their shuffle. The gain should grow with width, where a cold burst takes 80 s. That is not measured.
- **The slowest machine now sets the time.** A cold scan gives it fewer splits, but it must process all its buckets. Letting others take those, from a second copy or through lasting weights, could gain up to the idle share.
- The warm burst still used about 70 CPU seconds and read about 16 GB, in about a dozen passes.
- Refilling one worker's buckets costs as much as a cold query, because it scans every file.
