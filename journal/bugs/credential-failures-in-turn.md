# Requests waited for a failing source of credentials in turn

- **Found by** the access tester (a model).
- **Symptom.** Without valid credentials, six of ten queries outlasted 90 s, instead of failing after 11 s.
- **Cause.** `object_store` holds a lock through the 11 s of a renewal's retries, and does not share its failure.
- **Fix.** The requests that wait together share the outcome of one renewal.
- **Tests.** `concurrent_requests_share_one_failure_of_the_source` in `storage/src/credentials.rs`.
