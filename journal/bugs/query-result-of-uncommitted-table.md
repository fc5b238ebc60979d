# `query_result` claimed a table that was not committed

- **Found by** the clients tester (a model).
- **Symptom.** After 40003, it said that the statement "created a table".
- **Cause.** It answered from the manifest, which precedes the commit.
- **Fix.** It reads the catalog version that ended the query, and otherwise reports 42704.
- **Test.** `test_query_result_tells_whether_a_table_was_committed` in `tests/store/test_store_recovery.py`.
