# H11: a worker that was cut off from S3 hung queries for over 60 s

Found by the record tester (a model).

**Symptom.** With 20 queries and one such worker, some were still in their first attempt after 70 s.

**Cause.** A worker uploads one part at a time. Each upload waited for all before it, with no bound, and each of those failed only
after 11 s of retries, below the 15 s of a stall.

**Fix.** A failed upload also fails those that were waiting for it (`UploadQueue`), and the worker is left out (H10). The same mistake
was in the queues of `Fetcher` and of a coordinator's part reads. A wait there now ends after 25 s in which no byte has arrived.

**Test.** `test_worker_that_cannot_reach_the_store_is_left_out` in `tests/test_storage_faults.py`.

**Still open**, found by the storage tester (a model): `tests/known_bugs/H11_hung_upload_after_cancellation.py`. If only a worker's uploads hang, the fix
of H25 takes its answered `HEAD` requests for progress. A cancelled upload records no failure, so the next one starts its own 42 s. 73f8706 restarted the query after 14 s.
Probing with a small write would cover this case, but not a hang of large requests only. No fix has been tried.
