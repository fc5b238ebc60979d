# A denial during the migration left a table unwritable

- **Found by** the operator tester (a model).
- **Symptom.** The bucket denied reads of a table's files for 3 s during the migration. `INSERT` then failed with 0A000 for good.
- **Cause.** Every error but 58030 counted as damage, and the table was migrated without its columns.
- **Fix.** A denial fails the start, and the next start completes the migration.
- **Test.** `test_denied_read_of_a_table_does_not_complete_the_migration` in `tests/store/test_failed_requests.py`.
