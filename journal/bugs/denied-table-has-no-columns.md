# A table whose files were denied had no columns

- **Found by** the clients tester (a model).
- **Symptom.** While S3 answered 403 for a table, a query of its column metadata succeeded with no rows.
- **Cause.** A denial counted as an invalid relation, and not as a storage error.
- **Fix.** The query fails with 42501, unless it could describe another relation. It then omits the denied ones, as PostgreSQL's `information_schema` does, and warns.
- **Rejected.** Failing every query: one directory that stays forbidden would keep BI tools from listing all other tables.
- **Test.** `test_denied_table_fails_only_its_own_description` in `tests/clients/test_column_metadata.py`.
