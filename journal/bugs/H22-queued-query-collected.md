# H22: a coordinator's pause failed a query that was queued throughout

- **Found by** the record tester (a model).
- **Symptom.** The query started after the pause, ran to its end, and got 40001.
- **Cause.** Another coordinator's collector wrote a tombstone for every listed query, and ended every pending table.
- **Fix.** A query that had not started gets no tombstone, and a pending table without files lasts an hour. The other coordinator still
  reports it as lost, and withdraws that record when the query is listed again.
- **Test.** `test_queued_query_outlasts_a_pause_of_its_coordinator` in `tests/store/test_store_recovery.py`.
