# A column list of only partition columns did not fix a table's columns

- **Found by** a review of the code (a model), as a suspicion.
- **Symptom.** `CREATE EXTERNAL TABLE t (day text)` also had its files' columns. `PARTITIONED BY (v int)` alone hid all other columns if no directory had the key `v`.
- **Cause.** The catalog merged the two lists, and each query guessed from the directories which one it had been.
- **Fix.** The definition records whether it has a column list. One of an earlier release lacks that, and keeps the columns that it had.
- **Test.** `test_only_a_column_list_fixes_the_columns` in `tests/tables/test_table_listing.py`.
