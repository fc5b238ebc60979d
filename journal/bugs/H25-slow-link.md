# H25: a slow S3 link that kept delivering failed results, tables and footers

Found by the design review (a model).

**Symptom.** 58030 for a result of 76 MB at 2 MB/s, a table written at 400 kB/s, and a footer of 6.5 MB at 250 kB/s.

**Cause.** Requests had 20 s in all, and the client's read timeout of 10 s also ran while a body was sent. Only scans resumed a request
and adapted their concurrency.

**Fix.** `TimedClient` times out on silence alone, in both directions, for exports too. Footers and parts are read through `Fetcher`,
which moved to `storage`. The progress of a body is seen only up to the socket's buffer, of at most 4 MiB, so an upload's timeout
includes the time in which that drains at 128 KiB/s. That was too short where a proxy buffers the body and forwards it more slowly.
So after 3 s, a writer sends parts of 1 byte and 32 KiB to a multipart upload that it later aborts. Their difference gives the link's rate, and the timeout
covers the body at half that rate. An unanswered probe is a stall after 15 s. The measured rate does not replace the fixed one, since a rate limiter
may pass a small probe at once.

**Cost.** If one large upload hangs while the store accepts small ones, that is noticed after up to 42 s instead of 10 s (30 s for
an export). An upload of over 3 s sends 32 KiB more every 3 s, and needs about 3 kB/s for that.

**Tests.** `test_slowly_forwarded_uploads_do_not_time_out` in `tests/test_slow_uploads.py`,
`test_slow_link_fails_no_transfer` in `tests/test_storage_faults.py`, and those in `storage/src/http_client.rs`.
