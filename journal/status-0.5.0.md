# Status at 0.5.0

Each issue's required results, as met, missed or not run. [Known issues](../docs/known-issues.md) has the open bugs, and [leads](open-leads.md) the untested ones.
Testers are models that wrote none of what they tested.

## Next

1. Fix the differences under "Answers" in the known issues, and examine the leads on answers.
2. **The 60 s promise:** a preempted query waits without a deadline. Seeds 383, 1046 and 1488 of [the simulation with fills](cache-fills.md), and [2938 of groups](fault-policy.md).
3. **The slowest machine sets a warm burst's time,** while the others idle 28% to 47% ([16 machines](cache-on-machines.md)). Design that together with recovery: other workers must be able to take its buckets.
4. The fill costs too much, so that a burst on an empty cache is slower than one without a cache. Also, a refill scans every file. A segment that lost a file cannot be completed.
5. Warm CPU time: filter before decoding, shrink the partial groups, and share reads on the worker or across coordinators.
6. A quarantined query must not block a cluster of one worker (49 s; 0.03 s at edab888).

## 31. Wrong answers and losses: open

| Required | Result |
|---|---|
| The scripts of the findings pass | Met: `answers/`, `numeric_rounding`, `files_fixed_after_queueing` and the two cases of `check_gaps` |
| 10,000 random `numeric` expressions equal PostgreSQL's text | Met. edab888 cannot create the test's table; with a narrower one, 869 of 1,200 differ or fail. 46 of 210,000 further calls of `exp` and `power` at edge values differ; the two that were examined are PostgreSQL's misroundings |
| SQL tests run in-process, in seconds | Met: `cargo test --release --workspace --test sql`, 19 s on a loaded machine |
| 30 minutes of independent testing of each part | Met. `numeric` 31 minutes. After a first round of under 30 minutes each, files had 33 (shared with Delta and Iceberg), the store 37 (shared with uploads), and guards, keys and parameters 30. The last round's fixes have no independent tester |
| No known wrong answer | **Missed**: the two earlier ones are fixed, but the last tester found more. See the known issues |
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
| `sum(coalesce(p, 0) * q)` | 4.1; since made 4.6 times faster |
| `sum(p ^ 2)` | 15; since made 10 times faster |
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

## 33. Shuffle once: built and on by default; open

Decisions: [storage](cache-storage.md), [fills](cache-fills.md), [plans](cached-plans.md), [the loop](bucket-loop.md), [exactness](cache-exactness.md), [16 machines](cache-on-machines.md).
The first six rows are from 4b0da4b on an idle machine, with the standard cluster at 200 MB and **scale 0.05, not 0.1**. Ratios are to the same build with the cache off, since edab888 was not run.
Timeouts ended the checks of the first run and of all bursts, so **their answers are unchecked**. "Loaded" is one run at scale 0.02 beside compilers, where the cold query does not spill.

| Case | Must | Result |
|---|---|---|
| Network bytes of a warm `route_day` | 0.1 | Met: 0.022 |
| Its CPU time | 0.4 | **Missed**: 0.48, 0.51, 0.42. On 16 machines, 0.41 |
| Its bytes read for each event | 10 | Met: 8.9 to 9.1 |
| Its time over DuckDB's | 0.40 | Met: 0.28, 0.30, 0.37. With the cache off: 0.42, 0.40, 0.60 |
| A warm burst's slowest one over DuckDB's | 0.10 | **Missed**: 0.17, 0.16, or 11.8 and 11.6 s. Off: 20.0 and 19.9 s. **From an empty cache: 30.0 and 22.9 s** |
| The query that fills the cache | 1.3 | **Missed**: 1.9, 2.2, 2.3 |
| `varied` for 180 s from an empty cache | 0.15 | Not run |
| A warm text join | 0.4 | 0.39 of the CPU time, loaded. `string_join` itself was not timed |
| Keys that never repeat; three times the cache | 1.05 | Not run; 0.88 and 0.68 of the CPU time at four times, loaded |
| 1% of the files added, replaced, removed | 3% | Met: 0.9%, 0.9%, 0 |
| One of 64 workers lost or added | 5% | 1.7%, but **84%** for a segment that has lost a file |
| A rolling restart | 5% | 0 if idle. **About 100%** in total under queries, on 24 workers |
| The seeded test catches a stale piece and a double read | | Met |
| The fuzzers run with the cache on and off | | Met. Few members of `sharing_fuzz` share a cached join |
| The cap on 1,000 workers; DuckDB on loaded tables | | Not run. The widest run had 200 workers |
| At least 2x on separate machines | | 3.3x alone, and 1.5x to 2.1x in a burst, on 16 |
| An independent tester | | 38 minutes: no wrong answer. A wide fill aborted workers, which is fixed |

## 34. The main job in 10 s: open

| Required | Result |
|---|---|
| 31 plans over 300,000 files in 3 s; a small query beside them in 0.3 s | 1.54 s; **0.96 s, missed**. One run on a loaded machine. S3 was not measured, and is still listed twice |
| Operators' CPU times add up | Met, within 3% |
| `progress` | Its largest error for `route_day` is 17 points, from 59. For `parcel_rollup` it is still 42 |
| A warm `varied` burst; a warm `route_day` alone | 8.5 to 11.0 s; 1.3 to 1.6 s, on **16** machines with a production worker's data each. Not run on 400 |
| Sharing | Passes span snapshots, and serve all their planned members. Coordinators share none: three raise the slowest `route_day` by 25%, loaded |
| A warm plan over a million Delta or Iceberg files in 2 s | Met: 0.06 to 1.6 s, loaded. Managed tables were not measured |
| Everything else | Not run |

## 35. Delta, Iceberg and nested values: items 1 to 3 built; open

| Required | Result |
|---|---|
| Writers' rows; the 14 traps | Met for deltalake, pyiceberg, Sail and Spark's Iceberg. No Delta table from Spark. A tester's 706 histories and other cases found seven bugs, now fixed. No bugs were planted in the traps' tests |
| `route_day` within 1.1, and 1.25 with deletes | Delta 1.10, **Iceberg 1.12**; with deletes 1.11 and 1.16. Loaded; the CPU times are within 1.03 |
| A new deletion vector | Shuffles that file again, so a delete in every file shuffles the table |
| The nested files of parquet-testing; a field within 1.2 | Met; 1.11 of the CPU time |
| JSON and `unnest` within DuckDB's time | **Missed**: `->>` 1.0 to 1.1, `@>` 2.4, chained `->` 3.6; `unnest` 0.3 to 1.5 |
| The worker's code; the README | Met ([how](worker-code-size.md)) |
| CSV files as tables | Not begun |

## 36. Writes, dbt and access: items 1 and 2 built; open

| Required | Result |
|---|---|
| Format 2; stores of 7eb0671, 73f8706 and edab888 open whole | Met. The upgrade is not rolling. The test with a running coordinator of edab888 passes, but needs `HARNESS_FORMAT_1_BINARY_DIRECTORY`, so CI skips it |
| Uploads with psql, pandas, ADBC and asyncpg | Met, in CI. Flight SQL has no ingestion. `check_gaps.py` passed 15 of 20, before nested columns |
| Random statements equal PostgreSQL's | Met for the statements that exist, with at most one invalid value in each |
| `\copy` of 10 million rows | 10.6 and 10.3 s against PostgreSQL's 13.3 and 10.7, loaded |
| A scan after 10,000 inserts within 1.2 | 1.02, and 1.19 for `count(*)`; one run |
| Writes under faults | `INSERT` and `COPY FROM` are in the fault check. A tester's 1,734 transactions under 47 kills and pauses lost nothing |
| `UPDATE`, `DELETE`, `MERGE`, `REPEATABLE READ`, dbt, access | Not begun |

## 37. Everyday SQL: item 2 built, but for `WITH RECURSIVE`; open

| Required | Result |
|---|---|
| 80 of the 89 queries | 82 run. Of the 45 in PostgreSQL's dialect, 44 are identical and one differs in a float's last digits |
| New functions in the fuzzers, and timed | Not in the fuzzers. Over DuckDB, loaded: `ASOF JOIN` 0.6, `approx_distinct` 0.8, `IGNORE NULLS` 1.7, `max_by` 1.9, `datediff` 6 |
| One binder; slow shapes | Not begun |

## 38. Ship it

| Item | Result |
|---|---|
| 1. One fault check | Merged, and extended to the partition cache and uploads. It is without CPU starvation and the bounds on detection times. It finds edab888's late snapshot. [Independent runs](fault-check.md): 158 faults, 18,112 answers, no wrong answer or loss. CI allows a cancellation 30 s, not 2 |
| 2. Tests | Grouped by subject. The only fast tier is the in-process SQL test. Not run on 2 cores |
| 3. Deployment | Image, chart, alerts, the worker's health port, and findings 3, 4, 8, 9, 10 and 12, and the S3 half of 6. 7, 11 and 13 are only documented. A metric to scale on. Open: the rest of 6, and an independent tester. The script of finding 3 passes only with a `plimsoll init` added |
| 4. The web page | Done: the partition cache, delivery, order, search, pages, short ids, stable rows, long user names. Marks for retries and sharing have no test. Open: a member's plan, attempt counts, a paused worker, TLS and several coordinators |
| 5. Docs | The README is short, and releases have numbers. Its speed figures and docs/benchmarks.md are still old |
| The final checks | Not due |
