# One worker's bad credentials turned 40001 into 42501

- **Found by** a tester (a model), as a lead, and then reproduced.
- **Cause.** The attempts alternated between a worker that found the file replaced and one that was denied, and the client got the last error.
- **Fix.** A query remembers that a file has changed, and ends with that error instead of a denial.
- **Test.** `test_replaced_file_is_reported_although_one_worker_is_denied` in `tests/faults/test_storage_faults.py`.
