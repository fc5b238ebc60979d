# Status

The bug round, after submission 4 of 4. Submission 3 (f42007cb) landed. 6092bbf8 is the last commit that changes Rust code.
[Known issues](../docs/known-issues.md) has the open bugs, [leads](open-leads.md) the untested ones, and [status-0.5.0.md](status-0.5.0.md) the earlier results. Testers are models that wrote none of what they tested.

The tree continues 3760657. Its parent, 1ca152b, has features for a later round; only fixes were ported from it. The submission that was refused after 3760657 is gone: no copy of its commits survived.

**Issues 42 to 46 stay open.** Every tester of this submission but one found a new bug, and several losses and wrong answers have a fix left to try.

## For a later round

1. Losses and wrong answers with an untried idea in `bugs/`: `empty_disk`, `moved_idle_store`, `late_write_of_its`, `concurrent_rename`, `null_sample`, `last_character`, `type_of_its_first_use` and `char_ignores`.
2. Promises that an ordinary fault breaks: `costs_no_spill_quota`, `stalled_reads`, `lost_completion`, `stalled_bodies`, `beside_many_writers`, `throttled_footers` and `throttled_listings`.
3. Regressions against 0.5.0: `untyped_upper_bound`, the `FILTER` form of `repeated_parameter_in_date`, `follows_its_moved`, `overloaded_metadata`, `unavailable_skipped`, `restored_empty`, `empty_input`, `after_a_rollback` and `another_address`.

**Fixes at the edges cause about as many bugs as they remove,** above all in the planner's guards, the checks of table formats, and the types of parameters. Prefer small fixes, and undo one whose regression is worse.
**The catalog's one change of format is spent** (`bindings` and `original_id`). The bindings depend on the planner, so never regenerate `tests/store/view_bindings.json`.

## The open bugs

| State | Known issues |
|---|---|
| A second model checked the argument that no safe fix exists | `acknowledges_early`, `without_a_state`, `old_backup_over`, `damage_before_checksums`, `old_coordinator`, `full_bucket`, `very_slow`, `old_backup_relocates`, `truncated_delta_commit`, `first_checksum_chunk`, `unusual_name`, `later_export`, `failed_first`, `contradict_their` |
| Narrowed; the rest shows no sign, or only its fixer argues so | `moved_iceberg_metadata`, `unmarked_utf16`, `empty_input`, `another_address`, `unrelated_crash` |
| Tried, and undone for a worse regression | `after_a_rollback` (three attempts), `joined_to_an_empty`, `checked_on_slow_storage`, `correlated_condition`, `join_drops`, `widened_column`, `time_parameter` |
| The cost of a fix for a loss or a wrong answer | `follows_its_moved`, `overloaded_metadata`, `unavailable_skipped`, `restored_empty` |
| It needs speed work | `exclude_a_hot_key`, `after_a_file_is_removed`, `narrow_range` |
| No time | The others |

## 46. The final checks, on 6092bbf8

| Check | Result |
|---|---|
| The record | 818 faults and 67,779 statements, with no wrong answer, lost write or exceeded cap. It flagged six statements past 60 s, a cancellation of 2.8 s and a directory on MinIO's disk: [diagnoses](../docs/promises.md#an-independent-record). The machine was overloaded. Its author had made statements that progress past 60 s a lesser finding, and allowed the history 4 s instead of 2, after earlier runs |
| The upgrade and backups | Two loaded upgrades from 3760657, and six live backups restored on the other kind of store. None of 977 confirmed writes was lost |
| The cost | [Three rounds against 3760657](bug-round-cost.md), with right answers. The burst took 1.2 times as long, and 0.97 times in an earlier benchmark of the same workers. The README has their figures |
| The known bugs' scripts | 140 of 144 pass; see below |
| A fresh clone | `scripts/demo` passed, with both workers under the cap. `scripts/test` runs there as part of the last `.ci/run`, whose result is in the submission's note |
| Every open bug has a test and a line | Yes. CI skips `earlier_releases_collector`, which needs a build of 0.5.0. The leads have neither |

| Script | Why it fails |
|---|---|
| `old_coordinator_serves_dropped_user` | The login is in the old binary ([no fix](bugs/old-coordinator-serves-dropped-user.md)) |
| `copy_over_used_destination` | 0.5.0's procedure now gets a refusal with a remedy, which the script does not expect. `test_restored_tables_have_the_rows_of_the_backup` follows the new one |
| `failed_iceberg_commit_is_read` | It does not accept the refusal that was decided. The repository's test does |
| `runaway_members_not_evicted` | 26 s against its 25, at a load average of over 100. Under that load it failed 2 of 3 further runs, and f42007cb 1 of 3. At a load of about 10, three runs took 15 s |

| Testers | Time | Found |
|---|---|---|
| The record, with 762 faults on f42007cb | An hour | 4: three false errors and a stall |
| The operator's tools | An hour | 4, with a narrow loss and a hang |
| Clients, SQL and connectors | An hour | 5, with four wrong answers |
| Five testers of the fixes | 27 to 32 minutes each | 24, of which 14 were regressions of those fixes. The join's tester found only a slowdown |
| The tester of the last corrections | 25 minutes | 4, none fixed |

## 42. Losses, security and CI

| Required | Result |
|---|---|
| The scripts pass | **Missed**: see above |
| Each fix has a test that was seen to fail | Met for this submission's. **Not for** submission 2's Rust tests and late tests, submission 3's last fault fixes, JSON's unescaping, or the undoing of the rollback's fix |
| 30 minutes of a new tester for each group | Nearly: four groups had 22 to 28 minutes with their binaries |
| The S3 fault test 10 of 10, and the other five 20 of 20 | Met on c218ada8, and not repeated |
| Four released stores open whole | Met, in CI |
| The main job | Exact and under the cap |

The two tests that failed in submission 3 had causes in the product, which are fixed: [the login](bugs/slow-store-refuses-a-login.md) and [the join's cache](bugs/join-cache-hits-depend-on-timing.md).

## 43. Wrong answers

The tests of whole kinds are `test_failed_requests`, `test_random_interleavings`, `test_column_case`, `test_ignored_syntax`, `test_expression_paths` and `test_filter_agreement`; their authors saw each fail on 3760657.
**Missed:** the known issues have wrong answers with a fix left to try. The costs are timed for directories only. The project's own REST client and Avro decoder have met only mocks.

## 44. Hangs and promises

| Required | Result |
|---|---|
| Total bounds | **Missed** for `beside_many_writers`, `stalled_bodies`, `truncated_responses` and one [lead](open-leads.md). Retries that other queries' memory causes have no limit, as at 3760657 |
| Memory | `python -m bench.memory` had 16 inputs within their limits, also at ten times the size ([figures](../docs/memory.md)) |
| A few faulty workers | Met for most tested faults of up to four, and for cut racks. **Missed** for `stalled_reads`, `costs_no_spill_quota` and `many_hung_mounts` |
| The fault check's new cases | 23 cases of `scripts/check-faults --compound` passed, before submission 3's last fixes. Only the missing bucket is in CI |
| No looser limit | **Missed**: a storage error can take 16 attempts instead of four, a shutdown 20 s more, and a hung upload 8 s more ([reasons](weaker-promises.md)). A login waits 4 s for a slow store instead of an undocumented 1 s |

## 45. Checks, promises and errors

The weakened tests of the history are restored or explained, with [verdicts](changed-tests.md); a few are weaker, and one has none. CI's fault check allows a cancellation 8 s, and a test of its own checks the 2 s.
[Weaker promises](weaker-promises.md) covers all but the guards' gaps, B6, and this submission's, which the changelog's upgrade steps and the known issues list.

## 48. Where the time goes

[The table](where-the-time-goes-on-one-machine.md) is for a tenth of the full size, on one machine.
