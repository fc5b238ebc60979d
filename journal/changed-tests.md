# Changed tests

An independent review (by a model that wrote none of them) of each assertion, limit, workload and seed that the commits from 73f8706 to cee5c46 changed in an
existing test. It includes tests that one of those commits added and a later one changed. Changes that only follow a new signature or field are left out.

## Weaker, and restored

| Test | Change | Now |
|---|---|---|
| `test_catalog.py`, `test_copy_is_atomic_and_never_overwrites` | It waited up to 60 s for the listing of `exports/`. Only a staging file is deleted in the background (H12), but the wait also excused a failed export that appeared briefly | Visible names are asserted at once. Only `.plimsoll-*` files may go later |
| `test_postgres_messages.py`, `test_described_columns_cannot_change_silently` | Nine cases for one, but each executes once before the change, and only the last message tags are compared | The old case is back beside them, with its exact tags |
| `test_value_boundaries.py`, `test_time_at_the_limit_of_its_width_does_not_wrap` | Deleted in 1bafae2 without a reason. Its values had come to mean `-infinity` | Back, with the next values |
| `differences/semantics.slt` | Two refusals of `lag` were removed, since both calls now run | Both are compared with PostgreSQL in `test_query_semantics.py` |

## Weaker, and not restored

| Test | Change | Verdict |
|---|---|---|
| `test_numeric.py`, 66c3d27 | Text became values, powers are cast to `float8`, and 300 random expressions went from exact text to 11 digits. Nine queries were dropped | It follows the undoing of [V21's first attempt](bugs/V21-numeric-intermediates.md), and no test of 73f8706 was loosened. Each kind of difference has a strict expected failure. The nine queries equal PostgreSQL's by value, so dropping them was needless. e0d2bb1 put them back, and requires 14 digits |
| `test_numeric.py`, e0d2bb1 | `sum(fee / 30) FILTER (...) / 8` became a strict expected failure | It passed in cee5c46 by a guess from the type. The journal shows two sums with equal values and different scales, so no rule can match both. Seven other expected failures now pass |
| `scripts/check-worker` | The limit rose from 35,000,000 to 36,000,000 bytes, for 35,004,195 | The changelog gives the growth of 0.3 MB, but not a further 1 MB. The old limit needs less code |

## Justified by a documented change

| Test | Change | Reason |
|---|---|---|
| `test_sharing.py`, the division test; `sharing_fuzz` | A failing member has two attempts, not one, and its SQLSTATE counts after the second | P3. The counts are still exact, and the other member still has one attempt. The fuzzer now also checks the error of the pass |
| `limits.rs`, the reserve | 12 tasks, not 4 | H4: four, and one for each 8 MiB of the pool. The list is still exact |
| `blocking.rs` | A hung path keeps two threads, not one | [A detached mount](bugs/detached-mount-stays-blocked.md). Still none of 1,000 further accesses starts |
| `results.rs`, a table with any memory | It skips the checksum files, and gives the reader the schema | V2 and H2 changed the files. Every id and label is still compared |
| `semantics.slt`, `test_error_messages.py`, `test_query_semantics.py` | `exp` for `sqrt`; `ROWS -1` for `ROWS 1.5`; 42601 for 0A000 | The old statements now behave as in PostgreSQL |
| `test_costly_queries.py`, `test_partial_functions.py` | Another costly power; each cast to `numeric` in a comparison and as text | 66c3d27 made `power` a float again, and a bare cast a column with one scale |
| `test_full_store.py` | It empties MinIO's trash itself | MinIO takes five minutes, as docs/store.md says. Only what the engine deleted is there |
| `pyproject.toml` | Two style rules are off for `tests/known_bugs/` | Those scripts are kept as their finders wrote them |
| `test_restarts.py`, for the script of H5 | Single queries on full workers, in place of a shared pass | The script passed without checking if no pass had formed. `queued_queries_do_not_take_the_slots_of_an_interrupted_group` has that case in the simulation |
| `test_restarts.py`, for the script of H20 | A crash as soon as an attempt starts, and a wait for the neighbours' state, in place of 0.3 s and 2 s | No durations on a loaded machine. `simulation/crashes.rs` has the 0.3 s |
| `test_costly_queries.py`, for the script of H4 | 40 queries for 30, and 30 s for 10 s | Each of the 40 must also get a CPU. Before the fix, the 21st got none in 60 s |

## As strict or stricter

| Test | Change |
|---|---|
| `edge_values.rs` | The old assertion remains. An error must also be an overflow or be declared |
| `test_store_age.py`, `test_store_upgrade.py` | A helper moved. A second release's store is checked too |
| `test_faults.py`, `faults/checker.py` | Each fault permits only its own SQLSTATEs |
| `test_control.py` | A query that cannot end, assertions that it still runs, and a wait for the reservation before the pause |
| `test_sharing.py`, seeds and runaways | Seeds 25 to 69 and the cost of 20,000 are back. There are up to 8 runaways |
| `test_sharing.py`, the interrupted pass | A join in place of a scan, held by a competing query until the kill. The counts are the same |
| `collector.rs` | The later attempt is written first, because its writer would now delete the earlier one before the collector could. Live queries count as started, as all did before H22 |
| `checkpoint.rs` | The filler versions name no parent. The assertions are the same |
| `test_store_recovery.py` | The cut response is provoked by a statement, not by a background request. The backup test has one more case |
| `test_parameter_types.py`, `test_created_tables.py`, `test_scratch_retry.py` | One exception fewer, and more cases |
| The simulation | More faults, and the checks of the 60 s, of each error and of each member's release. Speeds are in bytes per second, and an execution that starts suspended does not compute |

## Reviewed by the testers of later fixes

Each tester (a model) read the tests that its group of fixes changed. These were less strict than what they replaced.

| Test | Change | Now |
|---|---|---|
| The fault check's monitors | An exception ended a monitor without failing the run | It fails the run |
| The fault check's release | A frozen directory store suspends the clock on all workers | [An open bug](bugs/frozen-store-keeps-reservation.md), with an expected failure |
| The fault check's failures | A store outage excuses three failed attempts, and more than four are accepted for storage errors too | Unchanged |
| `a_cancelled_member_releases_its_stages_while_its_group_runs` | It cancelled one member instead of three, and lost the group's size | Both cases, with the size |
| `test_rare_forms.py` | Three `IN` lists went with an undone fix | Each is an expected failure |
| `test_large_history_is_read_on_the_workers` | One session, where H15's script had 48 | Eight sessions, and 32 in the test beside it |
| `test_store_upgrade.py`, L5 | A pause of 3 s, so a version under 1 s older than the commit is untested | Unchanged: modification times have that resolution |
| `memory_fuzz/refusals.py` | An error for planning memory counts as a refusal | Unchanged. The permitted share of refusals fell from 3% to 1.8% |
| `join.rs`, the cache | Either batching may give the hit | Unchanged. Its results are checked more strictly |

## The memory checks and the simulation's release check

Reviewed from 73f8706 to 3497725 by the memory fixer (a model), before it changed any of them.

| Test | Change | Verdict |
|---|---|---|
| `world.rs`, `check_release` | It also checks each member's stages, but only once some member is overdue | Weaker in one case, and restored: an execution without members was never overdue. The 30 s and their start are the same |
| `test_memory_audit.py`, `test_random_plans` | 120 seeds for 60. All but seed 13 must be correct, where over half of each ten had sufficed | Stricter. Seeds 0 to 59 keep their plans, but some now run as a table, an export or a pass, whose rows are compared too |
| `test_memory_audit.py`, the others | Only additions. One was an expected failure that was not strict | As strict. That one is a regular test now |
| `memory_fuzz/runner.py` | A refusal was any error of class 53 or 54. It must now be of one of four kinds, and recur on the idle cluster. Panics, coordinators' exits and failed passes count | Stricter. The tolerance, the 2 s, the 120 s and the first worker's size are the same |
| `memory_fuzz/__main__.py` | It also fails on too many refusals | Stricter |

## From 3497725 to 32040ee

Three testers (models) read these, and wrote none of them. The rest in their areas were as strict or stricter, among them the fault check, which lost its exemption for a frozen store.

| Test | Change | Verdict |
|---|---|---|
| `test_several_small_spill_quotas_are_no_fault` | Deleted. `test_unequal_workers.py` permits two attempts where it had one | It required the 53400 that is now [fixed](bugs/larger-workers-unavailable.md) by a retry |
| `test_operations.py` | It waits for the last log line | [A thread](bugs/blocked-log.md) now writes the log. The assertions are the same |
| `scan/tables.rs` | Two calls say that there is a column list | They no longer cover an earlier release's definition with other than partition columns |
| `test_unequal_weights.py` | The weights are set with `--reported-speed`, and one test throttles a worker | The answers are checked more strictly. Slightly weaker: none under measured weights, and 1 of 3 workers is throttled instead of 2 of 18 ([Q2](bugs/Q2-timing.md)) |

## From 32040ee to 7756642

Three further testers (models) read these.

| Test | Change | Verdict |
|---|---|---|
| `test_scopes_and_guards.py` | A guarded range join's answer became a check of its plan | It follows an [undone fix](bugs/range-join-ignores-guard.md). The answer is an expected failure |
| `test_slow_uploads.py` | The old case of the slow link got 1 GB instead of 200 MB | Restored |
| `test_unequal_workers.py` | One normal worker instead of two, and unequal quotas | It no longer covers a retry across several large workers |
| `test_full_store.py` | It waits for a complete reserve before the kill | A kill before that is no longer covered |
| `test_coordinator_memory.py` | The allowance of 400 MiB over the budget is gone | Stricter |
| `test_postgres_values.py` | One date was dropped from the `YMD` case | Restored |

## Fault tests from edab888 to c757eec

A tester (a model) read these, and wrote none of them.

| Test | Change | Verdict |
|---|---|---|
| `test_query_fails_at_its_fourth_crash_beside_a_later_query` | The later query no longer has to end before the fourth crash | Weaker. It hid [a regression](fault-check.md#after-the-retry-policy-health-by-resource-and-the-bucket-map), which has an expected failure |
| `crash_until_failed` | It counts crashes, not attempts | Weaker. Attempts are bounded again, at one more than the crashes, which quarantines need |
| `a_rolling_restart_of_many_workers_fails_no_query` | 4 workers and 100 restarts, not 24 and 24 | Both cases run. The old one now takes 6 attempts, not over 20 |
| `a_cancelled_member_releases_its_stages_while_its_group_runs` | At least 4 members, not exactly 4 | Exact again, at 5 |
| `the_members_of_a_group_that_overruns_run_alone` | Deleted with its mechanism | `test_shared_joins.py` covers its cause. Its workload is back, and a later query must start beside it |
| The two tests of short bursts in `scheduling.rs` | One was deleted. The other lost the limit of 8, and its single coordinator | That limit is gone. The burst of 30 and the single coordinator are back |
| `test_coordinator_creates_no_store_under_a_configured_mount_point` | It runs `plimsoll init`, without the file that a write leaves after an unmount | That case is back for the coordinator, in `test_store_creation.py`. `init` does create a store there, but only an operator runs it |
| `queries_fail_within_seconds_when_every_worker_is_gone` | 58 s, not 13 | It follows the documented wait of 55 s. A later query still has 13 s |
| `a_restart_that_cannot_start_in_time_fails` | 55 s from the fault, not 40 s from its detection | As strict: the simulation still checks the 60 s |
| `stalls_are_charged_only_to_a_query_that_was_not_computing` | Hangs of all spill disks fail a query at the 16th, not the 4th | The count is still exact. It follows [the policy](fault-policy.md#wrong-guesses) |
| L4, L5, `test_damage_to_a_table_before_it_has_checksums_is_noticed` | Deleted, although all three still reproduce | They need what earlier releases never recorded, and docs/store.md states them as limits |
| M1, N1 to N3, P13, and the expected failures for an outage, a large page, an upload and a hot key | Ordinary tests | As strict or stricter. N1's store is refused |
| `test_restarts.py`, the two neighbours; `test_slow_uploads.py`; `test_user_turns.py` | Exactly four crashes; bystanders keep one attempt; one expected failure fewer | Stricter |
| `crates/store/tests`, `test_store_age.py`, `test_full_store.py`, `transport/faults.rs` | They follow format 2 and `Failure` | As strict |
| `test_store_upgrade.py` | Coordinators share a store only with a build of the same format | It follows a weaker promise: no earlier release can use a migrated store. The test with a running one is skipped without its binaries |
| `tools/faults` | Writers, more faults, and only 42704 for a missing result | Stricter. `test_faults.py` gives the new cancellation check 8 s, so CI does not check its 2 s |

## Seed 19 of the memory audit

`test_random_plans` now omits seed 19, which edab888 answers and this release usually refuses. **That is weaker, and nobody else has checked it.** Guarding a view's outputs moved
two `repeat` calls of 1.3 MB from below a `LEFT JOIN` to above it. The plan then needs 31.2 MB of scratch, and a worker of 103 MB has 30.4. Once it succeeded on a second run, so its expected failure is not strict.
Treating a `CASE` of literal counts as infallible would probably restore this plan, but would also remove all such plans from the fuzzer, and help no other query.

The seed is back in its test. The cause was the bound on a row: a pipeline added the largest growth of each projection, though the two grew different rows. A projection now also
bounds its output row itself. The known-bug test of a stored partition key had been deleted by mistake in a336bb0, and is back in `test_inference.py`, with its fix.

## The fault check's cancellations and release

Five cancellations took over 2 s at the client, which was still receiving results that had been sent. Ending them at `elapsed_ms` was **weaker**, as an independent reviewer found: that excludes the delivery.
They now end with the timeline's `delivery` span. The reviewer also found that excusing all of the cache's directory would hide a leaked fill. Only published segments are excused now.

## Seed 19 again

It passed or failed with the size of the worker's binary: the smallest cap is rounded to a MiB, and the plan needed 30.15 MB of about 30. Cutting the pipeline directly after the scan was a wrong guess, and changed nothing.
One projection makes a row of 3.69 MB, which was rounded up to 256 KiB and then counted six times. It is now rounded to 64 KiB. That projection also outputs two expressions twice, which costs 3.6 MB and remains.

## Tests that changed with the partition cache

- `tests/execution/conftest.py` turns the cache off in 21 modules that measure shuffles and spills. Their limits are unchanged, and `tests/faults` runs with it on.
- `allocations_stay_within_scratch` once found 4,344 retained bytes. It [again checks every call of one scanner](bugs/scanner-test-counted-a-global-table.md).
- `test_cpu_times_add_up` waited for a sum of rounded-down figures to reach a rounded-down sum, which it need not. A reviewer found its replacement as strict.

## Tests with races of their own

The checks tester (a model), who wrote none of these tests, wrote the first four replacements and proposed the others. No limit, timeout or seed is relaxed.

| Test | Race | Replacement |
|---|---|---|
| `test_a_query_returns_to_a_restarted_larger_worker` | The large worker could take the only split in attempt 1 | It joins after attempt 1 has started, and attempt 2 must be running at the kill. Stricter |
| `test_costly_expression_yields_and_stops`, `test_instruments.py`, `test_hung_worker_mounts.py` | A thread exits, or a descriptor closes, between the listing of `/proc` and the read | Those are omitted |
| `test_query_that_has_lost_its_claim_fails_instead_of_returning_fewer_rows` | Its wait for the blocker also matched an earlier statement | It waits for the blocker's id |
| `test_the_members_of_an_interrupted_pass_share_again` | The competing query ran on one worker, which new executions then avoided | It runs on both |
| `test_stalled_receiver_pushes_no_worker_past_its_cap[4-2]` | A query waits for a paused worker as long as it had run | The set-up is repeated, at most five times, until the pause starts within 2.4 s |
| `test_burst_of_long_queries_leaves_another_user_half_of_the_cpu` | It read two CPU times in separate queries | One query |
| `test_coordinator_that_restarts_before_its_store_is_mounted_refuses_to_start` | A background write recreated the removed mount point | The coordinator is killed first. The product's race has its own test |
| The web page's tests | Chromium refuses port 10080 | Ports start at 10081 |

## Tests that changed with the first fixes after 0.5.0

The verdicts are by testers (models) who wrote neither the test nor the change, and come from reading the diffs.

| Test | Change | Verdict |
|---|---|---|
| The races above | | As strict, or stricter |
| `test_equal_values.py`; the `USING` case; a subscript of a matrix | A cross join gives the unordered input, since `UNION ALL` keeps its order. PostgreSQL 15's rows were wrong for the second. The third uses `element_at` | As strict. Two parameter cases that 82c8557f had dropped are restored |
| The short query beside a quarantined one | A regular test, which bounds CPU time. Its `statement_timeout` went from 5 s to 120 s | **Looser in wall time** |
| `sharing_fuzz/comparison.py` | A rerun without the cache is no forbidden retry, if its error is one that a pass may have | As strict |
| `test_temporary_table_lasts_as_long_as_its_session` | It restarts its killed coordinator with a retention of 3 s | **Weaker by design**: those files stay for an hour, not 20 s |
| The pause right after a commit; the budget of `ALTER USER` | A fixer weakened the first, which hid a loss, and removed the second | Both are restored |
| `test_no_store_is_created_over_a_file_with_one_of_its_names` | It omits `manifests/truck#17` | **Slightly weaker** |
| Three tests that plant files; two that replace a subdirectory by a file | The names are the store's own. The empty subdirectory is removed first | As strict |
| `test_coordinator_lost_during_publication_saves_nothing` | It removes the empty `manifests/` first too | As strict, by a later tester |
| `tests/lake/conftest.py` | It allows the guess of an Iceberg version | As strict, but most lake tests now run with that option. `test_version_choice.py` has the default |
| `test_failed_delivery_of_returned_rows_inserts_nothing` | Its U+0000 comes from a Parquet file | As strict |

Two of the testers' scripts outside the repository were edited in place, although they are read-only. `lake/failed_iceberg_commit_is_read` accepts 0A000, as the decision on guessing requires; the repository's test was found as strict.
`operator/copy_over_used_destination` copies by the new procedure, as its docstring requires. Nobody else has checked that edit. With 0.5.0's procedure, a restore over the store itself still keeps the later commits.

## Tests that changed with the second fixes after 0.5.0

Six testers (models) who wrote neither the tests nor the changes read them at 371699ae or 939f0436. Known-bug tests that only moved, and were as strict or stricter, are left out.

| Test | Change | Verdict |
|---|---|---|
| `test_slow_link_excludes_no_other_worker[incoming]` | It repeats its join until the exclusion ([why](bugs/slow-link-test-race.md)) | Two testers: **slightly weaker**, since one join need not suffice; one of them called that acceptable. A failed join now fails it |
| `test_31_queries_run_at_once_if_memory_allows` | It sets `partition_cache = off` where all fit | As strict. So nothing checks that 31 queries start at once with the cache, and in one run they did not |
| `test_released_store_opens_whole`; `test_coordinator_lost_during_publication_saves_nothing` | The two earlier changes that nobody had checked | As strict |
| Two tests of a failed spill disk | A file replaces the directory, since a removed one is created again | As strict |
| `decides_each_retry_from_the_history` | Retries that other queries cause have no limit, as at 3760657 | Intended |
| `test_evicted_members_do_not_delay_their_pass` | 20 runaways of a plain scan, not 3 of a cached join | **Less coverage**: no fill or cached join |
| `test_gradual_shutdown_keeps_the_owners_of_buckets` | A unit test of up to 400 nodes | **Weaker in kind**: no processes |
| `test_gzipped_iceberg_metadata_is_budgeted` | It asserts 53200 for three shapes | **It no longer asserts the peak RSS** |
| `test_queued_splits_are_budgeted`; the nested results | A quarter of the files, or 40% less text, under lower limits and with checked answers | Stricter limits on smaller workloads |
| `test_wide_row_arrives_over_tls_during_a_shutdown` | The cut lasts 0.5 s, not 1 s | A slightly weaker fault, and a stricter assertion |
| `test_store_is_upgraded_again_after_a_rollback` | Its copy omits `probe` | **Weaker.** It hid a regression, which is now the known issue `after_a_rollback` |
| The writer's table over an export location | Creating one is refused, and an earlier one is protected | Stricter for protection, weaker for availability |
| `test_moved_iceberg_metadata_is_followed` | The new path is outside the table | As strict; a path inside it is no longer covered |
| Known bugs that became tests of a documented refusal | `GROUP BY DISTINCT`, an alias after `USING`, `AND CHAIN`, relative dates, rare zones, a number as `"char"`, channel binding | **Weaker**: the features stay absent |
| The replacement for `operator/copy_over_used_destination` | With 0.5.0's procedure, a refusal and its remedy pass | Weaker in that respect, and acceptable. Serving the later commits still fails it |

## The last changes of the second fixes, and earlier ones without a verdict

The server fixer (a model) wrote none of these, and read each diff.

| Test | Change | Verdict |
|---|---|---|
| `maximum_date`, `matrix_literal`, `surrogate_pair`, `with_a_length`, `recursive_query`, a stored `row()` | Expected failures of an answer became tests of a refusal | **Weaker**: these are absent features, not fixes. Each refusal names its feature. The test of `date.max` checks the message, not the SQLSTATE |
| `test_short_text_that_expands...[series]` | `numeric` series for integer ones | As strict, but nothing checked that integer ones stay within the budget. A test beside it now does |
| `stalled_delivery` | It waits up to 60 s for the end | Weaker: it lost the bound of 5 s beyond the timeout. Restored. The error and the session are checked more strictly |
| `stale_figures` | It no longer waits for 2 s of CPU time | Stricter: the figures must be NULL |
| `long_delivery` | Syntax errors fill the history | Stricter: it also checks the history's size |
| `differences/semantics.slt`, `FF2` | The refusal is deleted | Justified, but its statement was in no test. It is now compared with PostgreSQL |
| `test_deployment.py` | A state directory, and the image's variable for it | Stricter: the record must exist. It also made the directories of secrets writable, which is undone |
| `check-faults --compound`, four faulty workers | It permits the fourth error | As the documented limit, and only if all four faults are charged. It is the known issue `four_faulty` |
| The same, a healthy worker's exclusion | 15 s became 45 s after a failure | Not part of this review |
| The fault check's monitor | NULL sizes are 0 | As strict: it keeps the maximum of all samples |
| `test_outage_fails_no_statement_that_needs_no_namespace` | Deleted with [its fix](bugs/iceberg-names.md) | **Weaker**: what worked in 0.5.0 fails, with no expected failure |
| `test_outage_skips_no_name_that_may_be_a_namespace`, b23cc431 | `search_path = public, later` became a qualified name | **Weaker**, and not listed: the old assertion fails on 6c920124, so it hid a false error, although the search has a match before the unknown name. That is fixed, and the assertion is back |
| `allocations_stay_within_scratch` | The smaller retention of two scanners | As strict for a scanner: each is new, and both check every peak. It would miss a process-wide allocation of a first scan. The single scanner is restored |
| `test_a_query_returns_to_a_restarted_larger_worker`, f8d58453 | No end within 25 s, for a retry on the small worker | As strict. The query now waits for the larger worker, and must still give its answer |
| `test_table_with_changed_files_fails_until_they_are_restored`, 6fe36bc4 | An added file is ignored, and `count(*)` became `count(value / 2)` | The first follows the catalog's list of files, and checks the answer. The second hid a bug, which is fixed and has `test_lost_file_fails_a_repeated_count` |
| L4, L5 and the damage before checksums | Deleted | Restored as expected failures, in `test_operation_issues.py` |
| The running coordinator of edab888 | Skipped in CI | Restored: `.ci/run` builds it |

## Tests that changed with the third fixes after 0.5.0

Five testers and a reviewer (models), who wrote neither the tests nor the changes, read the diffs. Tests that they found as strict or stricter are summarized in the first row.

| Test | Change | Verdict |
|---|---|---|
| `--compound`; `crash_until_failed`; the larger worker; the gradual shutdown; evicted members; the short query beside a quarantine; the gzipped metadata's RSS; `stalled_delivery`; the scanner's scratch; known bugs that became regular tests | Restored: 15 s and no error, four attempts, real processes, a cached join, 5 s | As strict or stricter |
| `hung_spill_disks_are_faults_but_no_spill_errors_of_a_query` | Still the 16th fault, not the fourth | Unchanged since 3760657. A hung disk interrupts every query of its worker, so four would let four faulty workers fail a query |
| Eight modules of `tests/execution` | They run with the partition cache instead of without it. The other 13 run both ways | As strict, since no assertion changed. They no longer cover the cache being off |
| The 2 s of a cancellation | A fixer subtracted waits for a CPU, to check 2 s in CI's fault check | **Weaker**: under load, a sleep of 5 s counted as 0.2 s. **Undone.** `test_cancellation_time.py` and `scripts/check-faults` have 2 s of wall time, and CI's fault check now 8 s |
| `test_snapshot_whose_head_lags_keeps_every_commit` | It expects a refusal, applies its remedy, and checks the same rows | **Weaker**, and justified: its input equals a backup that was copied over its store |
| `test_stored_table_hides_no_later_directory` | It repeats the query until 42P07 | **Weaker** in timing, stricter in outcome |
| `sql_fuzz.scopes` | It draws an unknown name again if an earlier output has it | **Slightly weaker**, and justified: that is a documented extension |
| `test_31_queries_run_at_once_on_the_partition_cache`, which is new | Scale 0.01 became 0.002 | **Weaker** workload, with no recorded reason |
| New tests of Flight SQL's parameter types, `join_drops`, correlated conditions, `jsonb` subscripts and a numbered marker | Cases went with the parts of their fixes that were undone | **Weaker** than their first forms. The first three are known issues, and the subscripts were a feature |

## Tests that changed with the fourth fixes after 0.5.0

A tester and a reviewer (models), who wrote neither the tests nor the changes, gave these verdicts.

| Test | Change | Verdict |
|---|---|---|
| `test_cache_is_exact_and_is_used_only_for_similar_orders` | It had become an expected failure on two threads [after a failure](bugs/join-cache-hits-depend-on-timing.md). The system is fixed, and the assertion is back | Stricter |
| `test_faults.py`, `tools/faults/rules.py` | A cancellation has 8 s instead of 30. `failed N times` needs four faults of one kind | Stricter: of 200,000 random cases, no error became permitted. The rule still counts faults and not workers, and accepts any SQLSTATE but 08006 for storage |
| Eleven known issues that became regular tests, and further cases of parameters, catalog names and skipped files | Exact outcomes. `fails_no_drop` has 20,000 rows instead of 100,000, and `having_min` reads `VALUES` | Stricter, or as strict |
| The three tests of the rollback's undone fix | They delete or omit `probe`, and one lost its case of another log with the current probe | **Weaker.** The first expectation is the known issue `after_a_rollback` |
| The new tests of a slow store's logins, of a worker's probe, and of a stalled lane | | Each can pass without meeting its fault, on a slow machine. Each was seen to fail without its fix |

Nobody has checked the asyncpg test of a widened column, which became the known issue `widened_column`.
