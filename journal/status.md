# Status

The bug round, after submission 2 of 4. CI refused submission 1 (c218ada8) for [a race in one test](bugs/slow-link-test-race.md), so this one carries both.
[Known issues](../README.md#known-issues) has the open bugs, [leads](open-leads.md) the untested ones, and [status-0.5.0.md](status-0.5.0.md) the earlier results. Testers are models that wrote none of what they tested.

The tree continues 3760657. Its parent, 1ca152b, has features for a later round; only fixes were ported from it. The submission that was refused after 3760657 is gone: no copy of its commits survived.

## Next

1. **A new tester for everything after 939f0436,** which had none: the fixes of the testers' regressions, the views' bindings, the release of a pass's member, the commit of `COPY (INSERT ...)`, and the Iceberg catalog's outages.
2. Three regressions are open, each with a test: `after_a_rollback`, `another_address` and `equally_slow`. So is [a cost of 8% on 400 workers](bug-round-cost.md).
3. Losses and wrong answers with a fix left to try: `another_path` (drop the URL's comparison in `has_later_change`), `without_a_checkpoint`, `later_directory` and `unusual_name` (one attempt each was undone), and `char_ignores`.
   The journal argues that the README's others have no fix; no one has checked those arguments.
4. `four_faulty`: four faulty workers fail a query, which issue 44 forbids.
5. The five seeds at which `sql_fuzz.scopes` differs from PostgreSQL ([leads](open-leads.md)) may be wrong answers.
6. The fix of a rack's cut during a long scan (5e7e8363) has no test in the repository. Its finder's script passed once.
7. Issue 45's remainder and issue 46's final checks, below.

**The catalog's one change of format is spent** (`bindings` and `original_id`). The bindings depend on the planner, so never regenerate `tests/store/view_bindings.json`.

## The known bugs' scripts

On c218ada8, 131 of 144 passed. **They were not all run again before this was written.** Since then, their tests in the repository pass for all that failed, but these:

| Script | State |
|---|---|
| `old_coordinator_serves_dropped_user` | The login is in the old binary ([no fix](bugs/old-coordinator-serves-dropped-user.md)) |
| `shared_join_hot_key` | Failed narrowly, at 20.9 s of 20.6: the fill costs more than it saves |
| `copy_over_used_destination` | 0.5.0's procedure now gets a refusal with a remedy, which the script does not expect. A replacement passed, and [was checked](changed-tests.md); it is not in the repository |
| `failed_iceberg_commit_is_read` | It does not yet accept the refusal that was decided |

## 42. Losses, security and CI: open

| Required | Result |
|---|---|
| The scripts pass | **Missed**: see above |
| Each fix has a test that was seen to fail | Met for most end-to-end tests. **Not for the new Rust tests,** nor those of throttling, lost replies, the last Delta fix and the Iceberg catalog's outage |
| 30 minutes of a new tester for each group | Met for the six groups up to 939f0436. **Missed after it** |
| The S3 fault test 10 of 10, and the other five 20 of 20 | Met on c218ada8, and not repeated |
| Four released stores open whole | Met, in CI |
| The main job | `scripts/bench solo` and the `varied` burst were exact and under the cap on c218ada8, and `route_day` on 16 and 400 workers at 939f0436 |
| Every open bug has a test and a line | One line has no test (†). The observations in the leads have neither |

## 43. Wrong answers: open

The README lists seven. The tests of whole kinds are `test_failed_requests`, `test_random_interleavings`, `test_column_case`, `test_ignored_syntax`, `test_expression_paths` and `test_filter_agreement`; their authors saw each fail on 3760657.
[The costs](bug-round-cost.md) are timed for directories only. The project's own REST client and Avro decoder have met only mocks.

## 44. Hangs and promises: open

| Required | Result |
|---|---|
| Total bounds | A throttled commit has 30 s again, and lost replies 30 s in total. History H5 did not reproduce. Retries that other queries' memory causes have no limit, as at 3760657 |
| Memory | `python -m bench.memory` has 16 inputs within their limits, also at ten times the size ([figures](../docs/memory.md)) |
| A few faulty workers | **Missed** for four |
| The fault check's new cases | `scripts/check-faults --compound`: over 30 cases without a wrong answer or hang. Only the missing bucket is in CI. One of its limits [was raised after a failure](changed-tests.md) |
| No looser limit | [Weaker promises](weaker-promises.md) covers the faults and the cache. New limits are in the changelog's upgrade steps. An outage of the Iceberg catalog [fails more statements](bugs/iceberg-names.md) than in 0.5.0 |

## 45. Checks, promises and errors: open

Restored: the 2 s of a cancellation (in a test of its own), 13 modules with the partition cache, and the running coordinator of edab888. About a dozen false errors became refusals by name.
Not done: the other weakened tests of the history's section 4, the weaker promises outside faults and the cache, the README's speed figures, and [several verdicts](changed-tests.md).

## 46. New bugs: open

| Testers | Code | Found | Open |
|---|---|---|---|
| The record: 37,684 statements under 334 faults, on both stores and up to 18 workers; no loss | c218ada8 | 5, with three wrong answers on Delta | 0 |
| The operator's tools | c218ada8 | 5, with three losses on old disks | 1 |
| Clients and SQL | c218ada8 | 6, with five wrong answers | 0 |
| Six testers of the fixes | 371699ae, 939f0436 | 31, of which 23 were regressions, with losses and wrong answers among them | The three regressions above, and four others |

The first three had an hour each. The final checks are due by submission 4.

## 48. Where the time goes

[The table](where-the-time-goes.md) is for a tenth of the full size, on one machine.
