# N6: a collected query was retried, and failed with 58030

- **Found by** the tester of the store's fixes (a model). 73f8706 has it too.
- **Symptom.** A coordinator was paused past `--orphan-timeout` while its query wrote a result. The query then ran three more times, and failed with "No such file" instead of 40001.
- **Cause.** The collector deletes each attempt's directory of a query that it has ended, and the scheduler retried the worker's error without asking the store.
- **Fix.** At each storage error, the coordinator reads the query's tombstone, and for a table the catalog, and ends a collected query with 40001 (`part_check.rs`). The retry does not wait for that, since the store may hang.
- **Cost.** One read of the store for each storage error that fails an attempt, and one of the catalog for a table.
- **Test.** `test_query_that_is_collected_while_it_writes_is_a_serialization_failure` in `tests/store/test_store_recovery.py`. Only its case `result` fails without the fix: a table's
  retry ran to its end, and then got 40001.
