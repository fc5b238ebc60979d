# A storage error disabled the checks of a Delta or Iceberg table for a minute

- **Found by** a tester of the lake fixes (a model).
- **Symptom.** During an outage, and for a minute after it, a filter lost the rows of a file with wrong logged bounds, and an Iceberg table whose metadata had moved returned its old rows. A request that took 5 s did the same.
- **Cause.** So that an unrelated object would fail no query, a check that failed or took 5 s counted as passed, and the coordinator did not repeat it for 60 s.
- **Fix.** That timeout and that cache are deleted, so each statement makes its own checks. An outage fails it with 58030. An error that can be permanent for one object still fails nothing:

| Check | Fails the statement | Left out of that statement |
|---|---|---|
| A sampled footer | No response, a closed connection, the status 503, a hung mount | Any other error, such as a denial, a missing or damaged file, or the status 400 or 500 |
| A directory that may have moved metadata | Any failure of a bucket but a denial; a hung mount | A denial; any other error of a file system |

- **Cost.** A query now fails if a sampled file that it skips, or a link in an Iceberg table without a catalog, leads to storage that hangs. 0.5.0 read neither.
  A sampled file that always has the status 500 delays each statement by 11 s of retries, instead of one statement a minute by 5 s.
- **What remains.** While a sampled file has an error of the last column, its logged bounds are trusted like those of an unsampled one. Failing instead would disable tables with archived or denied files, which 0.5.0 reads.
- **Tests.** `tests/lake/test_checks_during_outages.py`, whose six cases of outages and slow storage failed without the fix, and `tests/lake/test_skipped_objects.py`.
