# Tests that row changes and privileges changed

| Test | Change | Reason |
|---|---|---|
| `test_errors.py`, `DELETE FROM numbers` | 42501 instead of 0A000 | `DELETE` exists, and a table of `--data` is read-only |
| `test_random_writes.py` | Draws `UPDATE`, `DELETE` and `MERGE` too, so each seed has other statements | The new statements |
| `test_compaction.py`, `wait_for_merge` | Takes the previous count of merges | New tests wait for a second merge |
| `test_authentication.py`, `test_demoted_user_cannot_commit` | Expects `lacks CREATE` instead of `writer` | The message names the privilege |
| `test_schemas_and_writes.py` | No longer expects a refusal of `CREATE SCHEMA ... AUTHORIZATION` | It is supported |
| `scan/tables.rs`, `listing_is_shared_only_...` | Detects a shared listing by a file's version, instead of by the count of link checks | Each statement checks links with its own role |
| `test_errors.py`, `test_relational_sql.py`, `test_scopes_and_guards.py`, `test_statement_forms.py` | Each refusal of `WITH RECURSIVE` uses a form that is still refused, or became a test of the rows | It is supported |
