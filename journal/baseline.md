# The baseline

The tag `baseline` is commit 24fdb72928e280b9956c1ad10987d1cba063f57a. It is the earliest commit at which the six queries
were checked at scale 0.1 on the standard cluster. Later versions are measured against it.

`solo`, 8 workers x 2 threads x 256 MiB on 16 cores of an otherwise idle 32-vCPU AMD EPYC VM, each worker in a cgroup of its
cap. The disk wrote 2.0 to 2.6 GB/s. Three runs, alternating with commit e1ae546 and uncapped DuckDB 2.0.1. Every answer
equalled DuckDB's, and the workers' VmHWM was 218 to 220 MiB.

| Query | Baseline, median s (range) | Spilled MB | Ratio to DuckDB | e1ae546 over baseline |
|---|---|---|---|---|
| `route_day` | 9.10 (8.65 to 9.83) | 657 | 0.92 | 0.83 |
| `parcel_rollup` | 14.77 (13.60 to 16.17) | 2,902 | 1.63 | 0.40 |
| `undelivered` | 3.57 (3.41 to 3.64) | 82 | 1.20 | 0.81 |
| `top_customers` | 2.21 (2.19 to 2.26) | 29 | 1.23 | 0.90 |
| `depot_week` | 0.72 (0.64 to 0.74) | 0 | 1.54 | 1.33 |
| `depot_day` | 0.014 (0.014 to 0.015) | 0 | 0.41 | within noise |

`depot_week` got slower. Its 22 million groups are nearly all single rows. A profile shows the tables growing until they fill
the pool, at 168 MiB, and then being flushed and merged, so it pays for both. The slots of the newer table are larger than the
old dense vectors, and growing moves all of each slot. Partitioning without a table when rows do not collapse should fix it.

The baseline's scheduling policy collapses under `peak`: see [scheduling](scheduling.md).
