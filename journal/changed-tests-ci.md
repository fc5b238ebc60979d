# Changed tests: CI, known bugs and joins

| Test | Change | Reason |
|---|---|---|
| In `tests/known_bugs/`: `H25_very_slow_buffered_upload`, `very_slow_buffering_proxy`, `checked_on_slow_storage`, `old_coordinator_refuses`, `lost_completion_request`, `psql_tries_another_address`, `deferred_rows_spill`, and both of `test_cache_issues.py` | The expected failure is no longer strict. No assertion has changed | Whether the bug shows depends on a timeout, a rate, memory pressure or the progress of a fill |
