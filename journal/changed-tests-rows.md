# Tests that row changes and privileges changed

| Test | Change | Reason |
|---|---|---|
| `test_errors.py`, `DELETE FROM numbers` | 42501 instead of 0A000 | `DELETE` exists, and a table of `--data` is read-only |
| `test_random_writes.py` | Draws `UPDATE`, `DELETE` and `MERGE` too, so each seed has other statements | The new statements |
| `test_compaction.py`, `wait_for_merge` | Takes the previous count of merges | New tests wait for a second merge |
