# An S3 response that was cut after its headers was not retried

- **Found by** the clients tester (a model).
- **Symptom.** One closed connection failed a query or an export with 58030.
- **Cause.** `object_store` reads the body of an error, or of a `POST`, outside its retries.
- **Fix.** The HTTP client reads those bodies itself. An error keeps its status, and a `POST` is retried.
- **Test.** `test_response_that_is_cut_short_is_retried` in `tests/store/test_store_recovery.py`.
  At first it failed in about half of all runs, because only a background request produced the error body. It now asks for a missing result.

A tester (a model) later saw the same error for `catalog_head`. The client resumes a cut `GET` only if the object is unchanged, so the store now starts such a read again,
for up to 3 s. The test is `test_cut_read_of_an_object_that_is_then_overwritten_starts_again`.

**A stalled body,** seen once by the operator tester (a model). A read started again only within 3 s, but a stall is noticed after 10 s, so one stalled read of `catalog_head` failed a statement if the object
was overwritten meanwhile. The limit is now 13 s. The test is `test_stalled_read_of_an_object_that_is_then_overwritten_starts_again`, which failed without that.
