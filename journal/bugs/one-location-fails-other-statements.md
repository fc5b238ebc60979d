# A fault of one location failed statements that did not need it

**Found by** reading the code, and then reproduced. The tests are in `tests/faults/test_mounts.py`, and the third in `tests/faults/test_storage_faults.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `generate_series` failed while `--data` hung | A table may have a function's name | A name that is only called is not looked up | `test_hung_link_in_data_delays_no_other_table_or_its_metadata` |
| One table's link to itself failed a query of all columns | `ELOOP` counted as a storage error | It is an invalid table, like other loops | `test_table_with_a_cycle_of_links_hides_no_other_tables_columns` |
| So did a file that was replaced meanwhile | The relation was opened once | It is opened up to four times | `test_replaced_file_fails_no_query_of_column_metadata` |
| Each new path on a hung mount took a thread, of 4,096 | The limit was by path | Beyond 256 hung paths, a path waits until its ancestors answer | `test_paths_on_a_hung_mount_do_not_each_keep_a_thread` |

Creating or listing relations needs `--data`, which may hold the name, so those statements still fail with 58030 while it hangs.
