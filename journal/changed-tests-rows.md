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

## Independent verdicts

Each diff was read by someone who wrote none of it.

| Test | Verdict | Evidence |
|---|---|---|
| `test_errors.py`, `DELETE FROM numbers` | As strict | It still checks the SQLSTATE, a part of the message and the recovery |
| `test_random_writes.py` | As strict for each statement | The comparison and the seeds are unchanged. Row changes have a weight of 20 in the same number of draws, so each earlier kind is drawn less often |
| `test_compaction.py`, `wait_for_merge` | As strict | With the default count of 0 it is the former condition |
| `test_demoted_user_cannot_commit` | As strict | The same 40001, and a more specific message |
| `test_schemas_and_writes.py` | As strict | `test_read_only_group_as_teams_set_it_up` creates such a schema, and its owner creates a table there |
| `listing_is_shared_only_...` | As strict | A second listing would show 40 changed files, which a later statement proves. The count of link checks is still exact |
| `test_errors.py`, `test_relational_sql.py` | As strict | The same SQLSTATE and message, for forms that PostgreSQL refuses too |
| `test_scopes_and_guards.py` | Stricter | It checks the rows, which would differ if the outer CTE were read |
| `test_statement_forms.py` | Stricter | The same recursion over `pg_type` is compared with PostgreSQL, as `catalog` in `test_recursive_queries.py` |
| `test_replacements_of_two_tables_of_a_view_do_not_conflict`, not listed above | Was weaker; restored | Its view always had a grant. It now also runs without one, as before |
| `test_random_interleavings.py`, `test_store_upgrade.py`, `store/catalog.rs`, not listed above | As strict | They add cases or an argument, and keep the former cases with their seeds |
