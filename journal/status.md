# Status

Each issue's required results, as met, missed or not run. [Known issues](../docs/known-issues.md) has the open bugs, and [leads](open-leads.md) the untested ones.
Testers are models that wrote none of what they tested.

## Next

1. Fix the six rows under "Answers" in the known issues. They precede speed work. Five are rare forms. The first needs a decision: a fix reads every footer
   of a table that stores its partition keys, and DuckDB and Polars miss the same row.
2. Export a `numeric` of 39 to 76 digits in a form that DuckDB does not read as a float.
3. A quarantined query must not block a cluster of one worker (49 s; 0.03 s at edab888).
4. Undo the slowdowns under "What the fixes cost".
5. The partition cache. [The bucket map](bucket-map.md) and [table sources](table-sources.md) say where it attaches.

## 31. Wrong answers and losses: open

| Required | Result |
|---|---|
| The scripts of the findings pass | FINDINGS |
| 10,000 random `numeric` expressions equal PostgreSQL's text | Met. edab888 cannot create the test's table; with a narrower one, 869 of 1,200 differ or fail. 46 of 210,000 further calls of `exp` and `power` at edge values differ; the two that were examined are PostgreSQL's misroundings |
| SQL tests run in-process, in seconds | Met: `cargo test --release --workspace --test sql`, 19 s on a loaded machine |
| 30 minutes of independent testing of each part | `numeric` 31 minutes. Missed for files (29, with fixes), the store (27) and guards, keys and parameters (22). Those three found about 20 bugs. Nobody has tested their fixes independently |
| No known wrong answer | **Missed**: six remain |
| The main job runs, exact and under the cap | DEMO |

The tests of L4, L5 and damage before checksums were deleted; the changelog has them as upgrade steps. Unlike in PostgreSQL, a table's column in capitals needs no quotes.

### What the fixes cost

COSTS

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
| 3. Deployment | Image, chart, alerts, the worker's health port, and findings 3, 4, 8, 9, 10 and 12, and the S3 half of 6. 7 and 13 are only documented. Open: a metric to scale on, the rest of 6, and checking 11 |
| 4. The web page | Done: delivery, order, search, pages, short ids, stable rows, long user names. Marks for retries and sharing have no test. Open: a member's plan, attempt counts, a paused worker, TLS and several coordinators |
| 5. Docs | The README is short, and releases have numbers. Its speed figures and docs/benchmarks.md are still old |
| The final checks | Not due |
