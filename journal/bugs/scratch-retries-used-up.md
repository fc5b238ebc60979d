# Other queries could use up a query's retries for scratch

**Found by** the scheduler tester (a model), from the code of H16's fix.

**Symptom.** A query with a Parquet page of 98 MB failed with 53200 after 8 retries, because each time another query had started and asked for the room first.

**Fix.** A retry is not counted if other queries' minimums or scratch excluded the request. Those that the query may have caused itself are still limited to 8.

**Rejected.** Keeping later queries out while a retry runs. It would stop them for as long as that query lasts, which is what H16's first attempt did.

**Cost.** On a worker that never has room, only `statement_timeout` ends such a query.

**Test.** `test_a_query_is_retried_for_as_long_as_others_take_its_room` in `tests/execution/test_scratch_retry.py`.
