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

**Still open: every response for a data file is cut.** The lake fixer (a model) reproduced that lead on a mock bucket. Each query failed with 58030, or was restarted within the promised 60 s, but its error can come later:

| Fault | Restarts after | Error after |
|---|---|---|
| Half of each body is cut, and the footer is not cached | | 23 s |
| The same with a cached footer, on 1, 2 and 4 workers | 24 s; 35 s; 23, 48 and 76 s | 81 s; 92 s; 98 s |
| Each whole body is cut, on 2 workers | 23 s | 82 s |

An error's age is that of its last request, and the scheduler continues a fault's deadline only if that age covers the whole attempt. Here the attempt first receives bytes, or repeats its request, so the deadline starts again.
Counting from a range's first cut would leave no retry to a long read that survived an early one. Counting from its last byte does not cover an attempt that receives some. Neither was built.
The test is `test_truncated_responses_fail_a_query_within_a_minute` in `tests/known_bugs/test_lake_issues.py`.
