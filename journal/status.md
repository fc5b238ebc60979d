# Status

The bug round, after submission 3 of 4. Submission 2 (6c920124) landed.
[Known issues](../README.md#known-issues) has the open bugs, [leads](open-leads.md) the untested ones, and [status-0.5.0.md](status-0.5.0.md) the earlier results. Testers are models that wrote none of what they tested.

The tree continues 3760657. Its parent, 1ca152b, has features for a later round; only fixes were ported from it. The submission that was refused after 3760657 is gone: no copy of its commits survived.

## Next

1. **New testers for what had none:** the fault fixes after b6ee54f5 other than the spill's cancellation and the wait for fills, the planner's fixes after 3aa178a6, 292d3f1a, and everything after c5ba830b.
2. **Issue 46's final checks,** none of which has run on this code. The README's speed figures are to come from them.
3. Open regressions, each with a test: `blocks_no_repair`, `fails_no_drop`, `confirmed_commit`, `having_min`, `empty_input`, `after_a_rollback` and `another_address`. The journal has an idea for most of the first four.
4. Wrong answers with a fix left to try: `absent_source`, `column_list_over`, `char_ignores`, `joined_to_an_empty`, and the minute after an outage of `moved_iceberg_metadata` and `checked_after_an_outage`.

**Fixes at the edges now cause about as many bugs as they remove,** above all the guards in the planner and the checks of table formats. Prefer small fixes, and undo one whose regression is worse.
**The catalog's one change of format is spent** (`bindings` and `original_id`). The bindings depend on the planner, so never regenerate `tests/store/view_bindings.json`.

## The open bugs

| State | Known issues |
|---|---|
| A second model checked the argument that no safe fix exists | `acknowledges_early`, `without_a_state`, `old_backup_over`, `damage_before_checksums`, `old_coordinator`, `full_bucket`, `very_slow`, `old_backup_relocates` |
| Narrowed; the rest shows no sign, or only its fixer argues so | `truncated_delta_commit`, `first_checksum_chunk`, `moved_iceberg_metadata`, `unusual_name`, `later_export`, `failed_first`, `contradict_their`, `unmarked_utf16`, `empty_input`, `another_address`, `unrelated_crash` |
| Tried, and undone for a worse regression | `after_a_rollback` (three attempts), `correlated_condition`, `join_drops`, `widened_column`, `time_parameter` |
| It needs speed work | `exclude_a_hot_key`, `after_a_file_is_removed`, `narrow_range`, `similar_orders` |
| No time | The others |

## The known bugs' scripts

141 of 144 pass on the binaries of 529d395b, the last commit that changed Rust code.

| Script | Why it fails |
|---|---|
| `old_coordinator_serves_dropped_user` | The login is in the old binary ([no fix](bugs/old-coordinator-serves-dropped-user.md)) |
| `copy_over_used_destination` | 0.5.0's procedure now gets a refusal with a remedy, which the script does not expect. `test_restored_tables_have_the_rows_of_the_backup` follows the new one |
| `failed_iceberg_commit_is_read` | It does not accept the refusal that was decided. The repository's test does |

## 42. Losses, security and CI: open

| Required | Result |
|---|---|
| The scripts pass | **Missed**: see above |
| Each fix has a test that was seen to fail | Met for most. **Not for** submission 2's Rust tests and late tests, the last fault fixes, JSON's unescaping, or the undoing of the rollback's fix. Four fixes have no test: the occupied worker's retry, a shared scan's grouping, and two plans in the last planner commit |
| 30 minutes of a new tester for each group | Met up to 6c920124, and for the first batch of each fixer since. Two later batches had under 15 minutes, and item 1 above had none |
| The S3 fault test 10 of 10, and the other five 20 of 20 | Met on c218ada8, and not repeated |
| Four released stores open whole | Met, in CI |
| The main job | Exact and under the cap on c218ada8 and 939f0436 |
| Every open bug has a test and a line | Met. The leads have neither |

## 43. Wrong answers: open

The tests of whole kinds are `test_failed_requests`, `test_random_interleavings`, `test_column_case`, `test_ignored_syntax`, `test_expression_paths` and `test_filter_agreement`; their authors saw each fail on 3760657.
[The costs](bug-round-cost.md) are timed for directories only, and not after 939f0436. The project's own REST client and Avro decoder have met only mocks.

## 44. Hangs and promises: open

| Required | Result |
|---|---|
| Total bounds | Met, but for two [leads](open-leads.md) of 75 to 120 s. Retries that other queries' memory causes have no limit, as at 3760657 |
| Memory | `python -m bench.memory` had 16 inputs within their limits, also at ten times the size ([figures](../docs/memory.md)) |
| A few faulty workers | Met for the tested faults of up to four, and for cut racks. **Missed** for hung mounts on 10 of 24 workers |
| The fault check's new cases | `scripts/check-faults --compound` has its 15 s again and permits no error; 23 cases passed, before the last fixes. Only the missing bucket is in CI |
| No looser limit | **Missed**: a storage error can take 16 attempts instead of four, a shutdown 20 s more, and a hung upload 8 s more. [Weaker promises](weaker-promises.md) has the reasons, and the changelog the new limits |

## 45. Checks, promises and errors: open

All weakened tests of the history are restored or explained, with [verdicts](changed-tests.md). CI's fault check still allows a cancellation 30 s; a test of its own checks the 2 s.
[Weaker promises](weaker-promises.md) covers all but the guards' gaps and B6. Not done: the README's speed figures, and the verdicts on the last changes.

## 46. New bugs: open

| Testers | Code | Found |
|---|---|---|
| The record: 43,668 statements under 137 faults, on both stores and up to 24 workers. No wrong answer, loss or exceeded cap | 6c920124 | 3 broken promises, all fixed |
| The operator's tools: 7 loaded upgrades from 0.5.0 and 39 live backups to the other kind of store, with 4,890 confirmed writes and none lost | 6c920124 | 4, with two wrong answers |
| Clients and SQL | 6c920124 | 9, with three wrong answers and one regression |
| Seven testers of the fixes | b6ee54f5 and later | 51, mostly regressions, among them two losses and several wrong answers and hangs |

The first three had an hour each. What stays open of these finds is in the known issues.

## 48. Where the time goes

[The table](where-the-time-goes.md) is for a tenth of the full size, on one machine.
