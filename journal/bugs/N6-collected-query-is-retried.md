# N6: a collected query is retried, and fails with 58030 (open)

- **Found by** the tester of the store's fixes (a model). 73f8706 has it too.
- **Symptom.** A coordinator is paused past `--orphan-timeout` while its query writes a result. The query then runs three more times, and fails with "No such file" instead of 40001.
- **Cause.** The collector deletes each attempt's directory of a query with a tombstone, and the scheduler retries the worker's error without reading the tombstone.
- **Fix to try.** Read the outcome before a retry for a storage error. There was no time for it.
- **Test.** `tests/known_bugs/N6_collected_query_is_retried.py`, which is expected to fail.
