# A slow scan was taken for an outage that other workers had reported

- **Found by** the record tester (a model).
- **Symptom.** Two of eight workers lost S3. The third attempt was receiving its files slowly on the others, and failed at 55 s with "no worker has reached the storage".
- **Cause.** Two seconds without CPU time at the deadline counted as the same outage.
- **Fix.** A worker's status lists the buckets that have sent its scans bytes within 10 s. A query whose worker receives bytes from the bucket is not failed.
- **Open.** A slow upload, or a slow mount, at that deadline still counts as the outage.
- **Tests.** `test_slow_scan_outlasts_the_deadline_of_an_outage_on_other_workers` in `tests/faults/test_slow_storage.py`.
