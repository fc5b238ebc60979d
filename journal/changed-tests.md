# Review of the tests that changed after e02a4eb1

A fault test may be replaced only by one as strict, and someone who did not write the change must check that. This review, by a model that wrote none of
the changes, covers `git diff e02a4eb1 ce47c08d --diff-filter=MD -- tests 'crates/*/tests/*' tools/faults`. Files that only gained cases are omitted.

## Weaker than before, and restored

| Test | What was lost | Now |
|---|---|---|
| `test_temporary_table_lasts_as_long_as_its_session` | With `--result-retention=3s` throughout, it passed even if a closed session's files stayed for that retention | The session closes under the default hour. Only the coordinator that restarts after the kill has 3 s, since a lost coordinator's tables are documented to stay that long |
| `test_cache_disk.py` | Only one worker has a cache, so nothing put a full or read-only cache disk beside a working one. Halving `large` is neutral: that worker still holds 80 MB | One test for each. See the open finding below |
| `test_a_lost_or_added_worker_moves_only_its_share`, and its known bug with a removed file | The replacement forbids any fill, which is stricter, but had no bound on shuffled bytes | Below 5% of a cold run's after each loss and addition; it was 35% |
| `test_only_the_buckets_that_have_lost_both_copies_are_filled_again`, another replacement of it | It waited between the two kills, so by timing the copies could be restored and no bucket lost | The second worker is paused first. There is still no lower bound, because two workers need not have a bucket in common |
| `test_history_of_transfers_under_kills_and_pauses` (new) | It first allowed only lost connections and 40001, and then all of the classes 08, 40, 53 and 58. Those include a protocol violation, out of memory, a full disk and an exceeded quota | Only 08006, 40001, 40003, 53000 and 58030, which a kill or a pause can cause. Ten runs showed only lost connections and 40001. An error without a SQLSTATE must be an `OperationalError`. The check of the history never changed |

## As strict as before

| Test | Change | Why |
|---|---|---|
| `test_mounts.py` | Kills the coordinator before it removes the mount point | The assertions concern the restarted coordinator, and are unchanged |
| `test_coordinator_memory.py`, `test_planning_limits.py` | A `numeric` series, because an integer one no longer takes planning memory | Measured with 1, 2, 3, 4 and 6 series in one statement: 53200 came at 6 of the former on the former binaries, and comes at 4 of the new one of 600,000 values |
| `test_a_damaged_piece_is_filled_again` | Two tests, with and without a second copy | The attempt and fill counts remain exact, and all of the worker's pieces of the table are damaged |
| The rest of `test_partition_cache.py` | Pieces are found by table name; both byte sums are read in one query | The same conditions, which second copies would otherwise make depend on timing |
| `the_map_stays_small_while_nodes_are_replaced` | 32 bytes for each bucket instead of 16 | The map has two placements, so the bound for each is the same on average. One could grow into the other's slack, but unbounded growth fails as before |
| The simulation | Rows have buckets and are routed; parts are named by attempt and partition; batches of splits grow by a sixteenth of the scan | No seed, limit or fault was changed. Two executions of one attempt without waves still collide on partition 0. The former scans have under 12 splits, so their batches are the same. The new invariant on retained outputs is additional |
| `test_failed_delivery_of_returned_rows_inserts_nothing` | The zero byte comes from Parquet | `COPY` now refuses it, which has its own test |
| `test_choice_among_equal_values_ignores_row_order_and_plan` | A cross join makes the unordered input | `UNION ALL` now keeps its operands' order |
| `test_user_turns.py`, `test_compaction.py`, `test_random_writes.py`, the store's and the cache's Rust tests | More cases, moved helpers and new arguments | No assertion or limit changed. The random statements have the same count, so the former kinds are a smaller share |
| `test_errors.py`, `test_relational_sql.py`, `test_scopes_and_guards.py`, `test_schemas_and_writes.py`, `test_nested_values.py`, `test_authentication.py` | `DELETE`, recursion and `AUTHORIZATION` are no longer refused; one subscript of a matrix is NULL; one message differs | Each expects an exact outcome. `bit_xor`, which PostgreSQL has, now fails with 42883 instead of 0A000 |
| `test_delegation.py` | The leader starts before the origins; the shared pass runs with `partition_cache = off`; a killed origin's client must get an error | The assertions are the same or more. A delegated shared pass after a fill is no longer covered there |
| Those removed from `known_bugs/` | They are ordinary tests of their subjects | The one on grouping keys has literal rows, since PostgreSQL 15 omits a sort key there |

## New tests that depended on timing

- `test_short_query_runs_beside_a_quarantined_one_on_the_only_worker` gave the short query 5 s of wall time. It now bounds the CPU time that the quarantined query gets
  meanwhile, at 5 s. On the binaries without the fix that was 12.6 s, and the test failed.
- `test_written_table_has_each_row_once_and_no_other_file` walked the state directory with `Path.rglob`, which in Python 3.11 raises an error if a directory is collected
  during the walk. This was found by reading, not by a failure.

## An open finding

The restored test of a full cache disk first required more than the former one: that queries read the other worker's cache while the disk is still full. With 64 KB
free and a table of 1 MB, no query did so within 120 s, in 4 of 5 runs. All answers were right. The cause was not diagnosed. The guess is that a small capacity other than 0 keeps
the worker's buckets. Since one run passed, it cannot be a strict expected failure. The test now requires right answers, and a cached read once the disk has space.
