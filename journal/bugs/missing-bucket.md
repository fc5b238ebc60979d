# A missing bucket counted as a missing catalog version

- **Found by** the record tester (a model).
- **Symptom.** While MinIO ran without its disk, a query used the catalog from before a commit that another coordinator had confirmed.
- **Cause.** Every 404 meant that the key does not exist, and so that the log ends there.
- **Fix.** `NoSuchBucket` is an error, also for a table's file and a deletion. An empty bucket of the same name answers `NoSuchKey`, so `format` must also exist after
  each read of the log's end, and before a version counts as lost or a store as a backup.
  The response to a HEAD has no code, so a table that is neither an object nor a prefix is looked up again after its listing.
- **Cost.** One more HEAD request for each statement and each second's poll of the catalog.
- **Tests.** `tests/store/test_failed_requests.py` fails each kind of request of a query and of a start.
