# `system.partition_cache` showed another session's temporary table

- **Found by** the access tester (a model).
- **Symptom.** A reader saw its name, key and row count, there and in `/api/partition-cache`.
- **Cause.** The list had no filter.
- **Fix.** A user who is no administrator sees a managed table's segments only if the session's catalog has that table.
- **Tests.** `test_partition_cache_hides_the_temporary_table_of_another_session` in `tests/clients/test_private_data.py`.
