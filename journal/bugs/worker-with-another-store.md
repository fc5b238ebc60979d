# One worker that reached another store failed every large result

- **Found by** the record tester (a model).
- **Symptom.** With another server's `AWS_ENDPOINT` on one worker, queries failed with XX001 and `CREATE TABLE AS` with 58030, for as long as it ran.
- **Cause.** A worker compares only the store's URL. Its parts were first looked for after the publication, when nothing is retried.
- **Fix.** When a worker reports stored parts, the coordinator looks for the last. A missing one is a storage error of that worker (`part_check.rs`).
- **Rejected.** An id in the store, which a replica or a copy would share.
- **Cost.** One more request for each worker that stores a part, and so one more round trip before the publication.
- **Test.** `test_worker_that_reaches_a_copy_of_the_store_is_left_out` in `tests/faults/test_storage_faults.py`.
