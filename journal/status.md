# Status

The bug round, after submission 1 of 4. [Known issues](../README.md#known-issues) has the open bugs, [leads](open-leads.md) the untested ones, and [status-0.5.0.md](status-0.5.0.md) the earlier results.
Testers are models that wrote none of what they tested. "The final code" is 7e0040f7.

The tree continues 3760657. Its parent, 1ca152b, has features for a later round; only fixes were ported from it. The submission that was refused after 3760657 is gone: no copy of its commits survived.

## Next

1. The README's security issues and 13 wrong answers. Among them, `AS OF` on a CTE's name and the export through a link have had no attempt.
2. Two regressions remain, both refusals: an unrelated `IS NULL` or `*` can refuse a struct's field of a sampled table, and `lag` refuses a `char(n)` beside `text`.
3. **A throttled bucket can extend a commit from 30 s to 120 s.** That is looser than 0.5.0's limit, which issue 44 forbids. Lost replies (H4) have no total bound either.
4. All of issue 44's memory: parameters, nested results, splits, and stored `numeric` arrays, which abort workers.
5. A coordinator's shutdown refuses cancel requests, and can fail a committed `INSERT`. Listening during the drain would stop asyncpg and TCP health checks from failing over, so it needs a design.
6. The record tester's finds on slow disks and cut racks.
7. A new tester for the last fixes, which had none: everything after 7fe40905 (the regressions' fixes, `text` parameters, the huge Delta version).

**The catalog's one change of format is spent** (`bindings` and `original_id`). The bindings depend on the planner, so never regenerate `tests/store/view_bindings.json`.

## The known bugs' scripts, on the final code

One run each, beside CI. Some depend on a race.

| Section | Pass | Fail |
|---|---|---|
| Losses | 10 of 10 | `copy_over_used_destination` passes only with the new procedure. With 0.5.0's, a restore over the store keeps the later commits; a fix in the code lost commits of snapshots, and was withdrawn |
| Security | 10 of 11 | `old_coordinator_serves_dropped_user`: the login is in the old binary ([two designs, not built](bugs/old-coordinator-serves-dropped-user.md)) |
| Wrong answers | 81 of 81 | |
| Hangs and promises | 21 of 31 | `lost_replies_stall_statements` (tried); the four of `memory/`, both array parameters, `deferred_rows`, `runaway_members` and `gradual_shutdown` (no time) |
| Errors | 9 of 11 | `binary_numeric_with_many_zeros`, `described_parameter_types` (no time) |

Two scripts were edited: see [changed tests](changed-tests.md).

## 42. Losses, security and CI: open

| Required | Result |
|---|---|
| The scripts pass | **Missed**: `old_coordinator_serves_dropped_user` and `lost_replies_stall_statements`. Both endless loops are fixed |
| Each fix has a test that was seen to fail | Met for the end-to-end tests, but for some that cover regressions and the ported value fixes. **The new Rust tests were only seen passing.** H1, H3, H6 and the limit of 64 retries have only those; the limit of four merges has none |
| 30 minutes of a new tester for each group | **Missed.** Clients and values, and the store, had about 30 minutes. Faults had 22, views and SQL 16, and the lake about 9: those testers stopped early |
| The S3 fault test, 10 of 10 | Met on the final code, five at a time, beside CI's end and a benchmark. On earlier builds, at loads of 41 to 210, it failed 2 of 23 runs, and then 0 of 25. Both failures were two outages with a gap of a second, which now count as one |
| The other five tests, 20 of 20 | Met, beside CI and the scripts |
| The leads on flaky tests | Taken, but for dividing `test_promises_hold_under_each_kind_of_fault`, which would lose its overlaps of different kinds of fault |
| Four released stores open whole | Met, in CI. The rolling upgrade from 3760657 under load passed once. 0.5.0 refuses the catalog, by name, after a new view |
| The main job | Met, one run each beside other load. `plimsoll demo` peaks at 171.2 of 190.7 MiB. `scripts/bench solo` has 6 of 6 answers right, and peaks at 237.2 of 256 MiB |
| Every open bug has a test and a line | 113 tests and 85 lines when they were counted. **Seven lines have no test** (†), and about 25 minor observations have neither |

## 43. Wrong answers: open

All scripts pass. The tests of whole kinds are `test_failed_requests`, `test_random_interleavings`, `test_column_case`, `test_ignored_syntax`, `test_expression_paths` and `test_filter_agreement`; their authors saw each fail on 3760657.
The README still lists 13 wrong answers. **No cost was timed.** By the code, each statement on S3 makes one more request, each commit one more read and `fsync`, and Iceberg's partition columns are read from the files.

The project's own code replaces `iceberg-catalog-rest` and its direct use of `apache-avro`, which show no HTTP status and have no limit on depth or size. The REST client has met only mocks.

## 44 and 45: begun

Fixed: 21 scripts of hangs and promises, history H1, H3, H6, H7, P1, P2, P5 and P6, the web page's rows 1, 3 and 7, and most false errors. Not begun: the new cases of the fault check, the benchmark of memory, and the weakened tests and promises.

## 46. New bugs: open

| Tester | Code | Found | Fixed |
|---|---|---|---|
| The record: 10,300 answers under 117 faults, none wrong | 3760657 | 10 hangs, false errors and late releases | 5 |
| Clients: 3,977 writes through TLS and a pooler under 44 faults, none lost | 3760657 | 8, with one wrong answer | That one |
| The operator's tools | 3760657 | 8, with one loss | 8 |
| Five testers of the fixes | Earlier builds of this tree | 26, of which 18 were regressions: among them a lost commit, a rounded parameter and two views with other rows | All regressions but one, and all losses |

The first three had 35 to 55 minutes. The final checks are not due.
