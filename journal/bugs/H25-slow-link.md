# H25: a slow S3 link that kept delivering failed results, tables and footers

Found by the design review (a model).

**Symptom.** 58030 for a result of 76 MB at 2 MB/s, a table written at 400 kB/s, and a footer of 6.5 MB at 250 kB/s.

**Cause.** Requests had 20 s in all, and the client's read timeout of 10 s also ran while a body was sent. Only scans resumed a request
and adapted their concurrency.

**Fix.** `TimedClient` times out on silence alone, in both directions, for exports too. Footers and parts are read through `Fetcher`,
which moved to `storage`. The progress of a body is seen only up to the socket's buffer, of at most 4 MiB, so an upload's timeout
includes the time in which that drains at 128 KiB/s. After 3 s, a worker also sends parts of 32 KiB to a multipart upload that it later aborts. An unanswered
probe is a stall after 15 s.

**No fix is possible** within the 60 s promise where a proxy buffers the body and forwards it more slowly (`tests/known_bugs/H25_very_slow_buffered_upload.py`, and
`test_storage_issues.py` there for an export). Take one proxy that answers a large request after 70 s, and one that never does. Both accept its bytes at once and answer every
small request alike, so for 70 s the client sees the same. The second must end the attempt within 60 s, and that ends it with the first too. Smaller requests would
show progress, but S3 takes no chunk under 5 MiB, an export is one object, and a table of tiny files would outlast the fault.

The store's fixer (a model) checked this again, and it holds: S3 shows a part only once it is complete, so no other request can see the proxy's progress either.

**Failed attempt.** The probes measured the link's rate, and the timeout covered the body at half that rate. The store tester (a model) found that a hung
upload on a link of 100 kB/s then delayed its query for over 60 s. A client cannot tell that from a slow proxy, and the 60 s promise prevails, so the
measurement was removed. The test is `test_hung_upload_on_a_slow_link_ends_an_attempt_within_a_minute`.

**A regression**, found by the same tester. A server that took 6.5 s for each write counted as stalled, since one access spanned the probe's interval and
two requests. Each answer now renews it. The test is `test_slow_answers_to_probes_are_no_stall`.

**Cost.** If one large upload hangs while the store accepts small ones, that is noticed after up to 42 s instead of 10 s (30 s for
an export). A worker's upload of over 3 s sends 32 KiB more every 3 s, and needs about 3 kB/s for that.

**Tests.** Those above in `tests/faults/test_slow_uploads.py`,
`test_slow_link_fails_no_transfer` in `tests/faults/test_storage_faults.py`, and those in `storage/src/http_client.rs`.
