# One worker without S3 credentials failed every scan

- **Found by** the record tester (a model).
- **Symptom.** With tables in S3 and a directory store, each query that gave that worker a split failed with 28000, and the worker stayed in use.
- **Cause.** A wrong key counted as a fault of the worker's access to storage, but a missing one had another kind of error.
- **Fix.** Both count.
- **Test.** `test_worker_without_credentials_is_left_out` in `tests/faults/test_storage_faults.py`.
