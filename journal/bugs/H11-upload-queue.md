# H11: a worker that was cut off from S3 hung queries for over 60 s

Found by the record tester (a model).

**Symptom.** With 20 queries and one such worker, some were still in their first attempt after 70 s.

**Cause.** A worker uploads one part at a time. Each upload waited for all before it, with no bound, and each of those failed only
after 11 s of retries, below the 15 s of a stall.

**Fix.** A failed upload also fails those that were waiting for it (`UploadQueue`), and the worker is left out (H10). The same mistake
was in the queues of `Fetcher` and of a coordinator's part reads. A wait there now ends after 25 s in which no byte has arrived.

**Test.** `test_worker_that_cannot_reach_the_store_is_left_out` in `tests/faults/test_storage_faults.py`.

**A regression**, found by the storage tester (a model). If only a worker's uploads hung, the fix of H25 took its answered `HEAD` requests for progress.
A cancelled upload recorded no failure, so the next one started its own 42 s, and a query waited 78 s. The probe is now an upload (H25), and an upload
that has waited 15 s without any answered chunk fails when its predecessor is cancelled. On a link below 350 kB/s, such a cancellation therefore
restarts the waiting queries. The test is `test_hung_upload_ends_an_attempt_within_a_minute_despite_a_cancellation` in `tests/faults/test_slow_uploads.py`.

**Serial timeouts**, found by the fault check. With only large packets dropped, each upload timed out just before the 15 s of a stall, and failed only those
that were waiting. The worker's other queries reached their uploads in turn, the last after 66 s. An upload's timeout now counts as a stall, so all of that
worker's queries restart at once. The test is `test_upload_that_times_out_restarts_the_other_queries_of_its_worker`.

**Two regressions of those fixes**, found by the store tester (a model).

- A cancellation on a slow link failed every upload that had waited for 15 s. Such an upload now starts, and fails only if its first chunk has no answer 45 s after
  the wait began. The test is `test_cancellation_on_a_slow_link_fails_no_queued_upload`. A full chunk below about 230 kB/s could still miss that deadline.
- Each stall was a storage error of every query on the worker, so the four attempts of one `CREATE TABLE AS` failed a query that uploaded nothing. A timeout is
  no stall any more. The scheduler instead restarts the worker's other queries, uncharged, and only if that worker is left out. With one worker they therefore meet the
  fault in turn. `test_upload_that_times_out_restarts_the_other_queries_of_its_worker` checks both the restart and that the query survives.

**The deadline was removed.** A cancelled upload now finishes the chunk in flight on a task of its own, and keeps its turn until the answer or the timeout. The
waiting uploads therefore see what they would have seen without the cancellation. The task deletes a part that it has created too late. The cost is that the next
upload waits for up to 5 MiB that nobody needs. The script became `test_cancellation_on_a_slow_link_fails_no_queued_upload[large]`.

**A regression of that**, found by the store tester (a model). One lost request of a cancelled query delayed and then failed the next upload. The chunk now runs on only
while an upload has waited for over 15 s, and is otherwise abandoned after 3 s. The test is `test_cancelled_querys_lost_upload_fails_no_later_one`.
