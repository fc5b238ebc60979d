# Status

Each issue's required results, as met, missed or not run. [Known issues](../docs/known-issues.md) has the open bugs, and [leads](open-leads.md) the untested ones.
Testers are models that wrote none of what they tested.

## Next

1. Fix the two rows under "Answers" in the known issues, and examine the leads on answers. They precede speed work. The first needs a decision: a fix reads every footer
   of a table that stores its partition keys, and DuckDB and Polars miss the same row.
2. Fix [seed 19 of the memory audit](changed-tests.md#seed-19-of-the-memory-audit), a regression, and put it back in its test.
3. A quarantined query must not block a cluster of one worker (49 s; 0.03 s at edab888).
4. Undo the slowdowns under "What the fixes cost".
5. The partition cache. [The bucket map](bucket-map.md) and [table sources](table-sources.md) say where it attaches.

## 31. Wrong answers and losses: open

| Required | Result |
|---|---|
| The scripts of the findings pass | Met: `answers/`, `numeric_rounding`, `files_fixed_after_queueing` and the two cases of `check_gaps` |
| 10,000 random `numeric` expressions equal PostgreSQL's text | Met. edab888 cannot create the test's table; with a narrower one, 869 of 1,200 differ or fail. 46 of 210,000 further calls of `exp` and `power` at edge values differ; the two that were examined are PostgreSQL's misroundings |
| SQL tests run in-process, in seconds | Met: `cargo test --release --workspace --test sql`, 19 s on a loaded machine |
| 30 minutes of independent testing of each part | `numeric` 31 minutes. Missed for files (29, with fixes), the store (27) and guards, keys and parameters (22). Those three found about 20 bugs. Nobody has tested their fixes independently |
| No known wrong answer | **Missed**: two remain |
| The main job runs, exact and under the cap | Met: `scripts/demo` peaks at 166.8 of 190.7 MiB, and `scripts/bench solo` is exact. Both ran on the code of f5340e0, before most of the testers' fixes |

The tests of L4, L5 and damage before checksums were deleted; the changelog has them as upgrade steps. Unlike in PostgreSQL, a table's column in capitals needs no quotes.

### What the fixes cost

Three runs in turn on an otherwise idle machine of 32 cores, with every answer checked. Freight has scale 0.05, and TPC-H 5. "Now" is f5340e0 with this release's Cargo profiles.

| | edab888 | Now |
|---|---|---|
| `solo` `route_day`, s | 2.91, 2.55, 2.62 | 2.46, 2.89, 2.28 |
| Its CPU time, s | 39.9, 35.2, 36.0 | 33.7, 38.1, 31.1 |
| `varied --burst`, the slowest `route_day`, s | 14.3, 16.2, 16.0 | 13.2, 17.6, 14.9 |
| TPC-H, geometric mean, s | 0.170, 0.191, 0.160 | 0.191, 0.200, 0.164 |
| The same over DuckDB's | 0.89, 0.83, 0.91 | 0.93, 0.90, 0.94 |

The main job is unchanged within the noise. TPC-H was 2% to 12% slower in each pair; the medians of queries 4, 5, 2 and 8 rose by 19% to 29%. The cause is unknown.

Single expressions, from one run each on a loaded machine ([numeric](numeric.md), [keys and storage](numeric-keys-and-storage.md)):

| Expression | Time over edab888's |
|---|---|
| `sum(round(p / q, 2))`; a moving `stddev` | 0.14; 0.3 |
| `sum(p / q)`; a moving `avg`; `rank()` by a quotient | 1.4; 1.6; 1.7 |
| `coalesce(p, 0) > 5`; `max(p * (1 - d) * (1 + x))` | 1.9; 2.1 |
| `stddev` or `count(DISTINCT)` of a quotient | 2.8 |
| `sum(coalesce(p, 0) * q)` | **4.1** |
| `sum(p ^ 2)` | **15** |
| 24 stacked views with `CASE`; a sum of 180 terms under `ROLLUP` | 2.5; 2.4 |

## 32. Lose a worker: part 1 built, part 2 not begun

| Required | Result |
|---|---|
| `Query` and `Execution`, `Failure`, health by resource, one retry policy, node ids, `BucketMap` | Built |
| Hung mounts and stores, the only worker's outage, start-up, tmpfs, fair shares, S3's throttling, replaced files, the shared hot key | Fixed, with tests. The fix for starvation in the spill index has none |
| The seven ratios of time with a fault | Not run |
| A crashing query fails after four crashes, and its neighbours do not | Met, but a fourth unrelated crash during a quarantine can fail a query |
| The simulation catches a planted double count and lost bucket | Not begun |
| Fewer than 84 constants | 83, from 110. The last seven were merged values and not deleted rules, and three new ones in `protocol` are not counted |
| docs/cluster.md has symptom, cause and action | Met |

Several timeouts are longer than at edab888, and some fault tests could not keep their bounds: see [changed tests](changed-tests.md).

## 33. Shuffle once: not begun

## 34. The main job in 10 s: only items 2 and 6

| Required | Result |
|---|---|
| 31 plans over 300,000 files in 3 s; a small query beside them in 0.3 s | 1.54 s; **0.96 s, missed**. One run on a loaded machine. S3 was not measured, and is still listed twice |
| Operators' CPU times add up | Met, within 3% |
| `progress` | Its largest error for `route_day` is 17 points, from 59. For `parcel_rollup` it is still 42 |
| Everything else | Not run |

## 35. Delta, Iceberg and nested values: only item 1

`TableSource` and `TableSnapshot` serve directories and managed tables. They have no deleted rows yet, and field ids are names.

## 36. Writes, dbt and access: item 1, and part of item 2

| Required | Result |
|---|---|
| Format 2; stores of 7eb0671, 73f8706 and edab888 open whole | Met. The upgrade is not rolling. The test with a running coordinator of edab888 passes, but needs `HARNESS_FORMAT_1_BINARY_DIRECTORY`, so CI skips it |
| Tables and uploads | Schemas, `search_path`, `CREATE TABLE`, `INSERT`, `TRUNCATE` and `ALTER TABLE` exist. `NOT NULL`, defaults, `varchar(n)`, temporary tables, comments, stored intervals and `COPY FROM` do not |
| Random statements equal PostgreSQL's | 32,518 left no differing row, and five kinds of error have another SQLSTATE. Not a test in the repository |
| Everything else | Not begun. `INSERT` has not run under faults. A `VALUES` of 5,000 rows takes 2.1 s, and one of 20,000 fails with 54001 |

## 37. Everyday SQL: not begun, apart from `SqlType`

## 38. Ship it

| Item | Result |
|---|---|
| 1. One fault check | Merged, without CPU starvation and the bounds on detection times. It finds edab888's late snapshot. [Independent runs](fault-check.md): 158 faults, 18,112 answers, no wrong answer or loss. CI allows a cancellation 30 s, not 2 |
| 2. Tests | Grouped by subject. The only fast tier is the in-process SQL test. Not run on 2 cores |
| 3. Deployment | Image, chart, alerts, the worker's health port, and findings 3, 4, 8, 9, 10 and 12, and the S3 half of 6. 7, 11 and 13 are only documented. Open: a metric to scale on, and the rest of 6. The script of finding 3 passes only with a `plimsoll init` added |
| 4. The web page | Done: delivery, order, search, pages, short ids, stable rows, long user names. Marks for retries and sharing have no test. Open: a member's plan, attempt counts, a paused worker, TLS and several coordinators |
| 5. Docs | The README is short, and releases have numbers. Its speed figures and docs/benchmarks.md are still old |
| The final checks | Not due |
