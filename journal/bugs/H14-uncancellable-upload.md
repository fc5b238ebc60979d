# H14: while S3 hung, cancelled queries kept their memory and files for minutes

Found by the record tester (a model).

**Symptom.** Eight cancelled queries were released after 95 s.

**Cause.** A compute thread blocked on its upload, and on the queue before it, and neither saw the cancellation.

**Fix.** The stage that writes a result holds a cancellation guard of its writer, so its end stops every wait for the store, also on a
thread that is revoking the writer's memory. The request in flight first gets 3 s, and an incomplete multipart upload is then aborted
in the background. A first version dropped that request at once; a full MinIO then once stayed full, probably because a chunk arrived after the abort. A scan's wait for a block had
the same mistake, and now checks its task's cancellation every 250 ms.

**Test.** `test_cancellation_ends_waits_for_a_hung_bucket` in `tests/faults/test_storage_faults.py`.
