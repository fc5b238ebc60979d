# Changed tests: CI, known bugs and joins

| Test | Change | Reason |
|---|---|---|
| In `tests/known_bugs/`: `H25_very_slow_buffered_upload`, `very_slow_buffering_proxy`, `checked_on_slow_storage`, `old_coordinator_refuses`, `lost_completion_request`, `psql_tries_another_address`, `deferred_rows_spill`, and both of `test_cache_issues.py` | The expected failure is no longer strict. No assertion has changed | Whether the bug shows depends on a timeout, a rate, memory pressure or the progress of a fill |
| `empty_disk`, `moved_idle_store`, `late_write_of_its`, `concurrent_rename`, `null_sample_changes`, `last_character`, `type_of_its_first_use`, the scalar cases of `char_ignores`, `reveal_no_user` | Moved from `tests/known_bugs/` to the regular tests. Those that allowed an error or the right rows now require one of them. The parameters' cases are compared with PostgreSQL. `late_write_of_its` waits for renewals of the claims themselves | Their bugs are fixed |
