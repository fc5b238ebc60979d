# Bugs in and around the fixes of the client interfaces

**Found by** the tester of the client fixes (a model). The tests are in `tests/session/`, or in `tests/clients/test_sql_command.py` for the shell.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| After a restart the shell refused `BEGIN`, and committed the rest of the block | Input that was not run left the state idle | Failed input that was to open a block counts as a lost transaction | `test_shell_does_not_continue_a_lost_transaction_or_session` |
| Concurrent `CREATE TABLE IF NOT EXISTS ... AS` got 40001 in the extended protocol | The tag preceded the commit at `Sync` | If the `Sync` has arrived, a pipeline's only such statement commits first | `test_concurrent_conditional_tables_do_not_conflict` |
| An error message with U+0000 made `system.queries` unreadable | The text format refuses it | System tables escape it | `test_zero_byte_in_an_error_leaves_the_history_readable` |
| `plimsoll sql` failed on such strings | The same | It names itself in `application_name`, and gets them | `test_zero_byte_is_delivered` |
| A cancelled `COPY` left its staging file | The deletion ran before the rename that follows `fsync` | It waits for the rename | `test_export_that_is_cancelled_during_its_fsync_leaves_no_file` |
| A new user owned the relations of one that 73f8706 dropped | Only `DROP USER` reassigned them | `CREATE USER` does too, if passwords are required. Cost: that includes relations created without passwords | `test_new_user_does_not_inherit_relations_that_have_its_name_as_owner` |
| `= ANY($1::int[])` with 100,000 elements got 53200; `_int4` and `int[][]` were refused | Two casts in each element; unknown spellings | A redundant cast is omitted; both spellings are parsed | `test_array_parameter_behaves_as_a_literal` |
| A delivery could not be cancelled after 1,000 other queries | Evicted entries were not searched | They are listed while rows are sent. Open: a delivery from another coordinator | `test_delivery_that_outlasts_the_listed_history_is_cancelled` |
| `COPY` of a result with a repeated name failed, as did reading one with `\"` in a name | Names were not made unique, or not escaped | They are | `test_result_with_repeated_or_quoted_names_is_exported_and_read` |
| A delivery that a shutdown cut stayed `finished` | Its connection outlived the last flush | It is recorded as 57P01 first. Open: a killed coordinator | `test_delivery_that_a_shutdown_interrupts_is_recorded_as_failed` |
| `replication=false`, `PGGEQO` and `EXPLAIN (COSTS off)` were refused | The fix of V28 | Those refusals are undone | `test_startup_parameters_of_postgres_are_accepted_except_replication`, `test_explain_accepts_options_that_are_off` |
| `GROUP BY to_regclass(x)` got 42803 | Only the output column became a name | The name is a key too | `test_catalog_expression` |
