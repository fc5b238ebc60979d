# A storage error disabled the checks of a Delta or Iceberg table for a minute

- **Found by** a tester of the lake fixes (a model).
- **Symptom.** During an outage, and for a minute after it, a filter lost the rows of a file with wrong logged bounds, and an Iceberg table whose metadata had moved returned its old rows. A request that took 5 s did the same.
- **Cause.** So that an unrelated object would fail no query, a check that failed or took 5 s counted as passed, and the coordinator did not repeat it for 60 s.
- **Fix.** That cache is deleted, so each statement makes its own checks. The search for moved metadata fails with 58030 on a hung mount, or on any failure of a bucket but a denial.
- **Undone.** The first version also failed a statement whose sampled footer had no response. The tester of the fix (a model) showed that this failed selective queries of valid tables on a throttled or slow bucket, 10 of 12 at 20 requests a second.
  That is commoner than wrong bounds, so a footer has its 5 s again.
- **Cost.** A query fails if a link in an Iceberg table without a catalog leads to storage that hangs. A sampled file that always fails or hangs delays each statement by up to 5 s for each table, instead of one statement a minute.
- **Still open.** While a sampled file is unreadable or slow, its logged bounds are trusted like those of an unsampled one: `checked_on_slow_storage` in `tests/known_bugs/test_lake_issues.py`.
- **Tests.** `tests/lake/test_checks_during_outages.py`, whose five cases of outages failed without the fix. The status 503 in `tests/lake/test_skipped_objects.py` guards the undoing.
- **A regression that stays.** On a server that queues requests for over 10 s, the search for moved metadata can itself overload it, and fail the query (`overloaded_metadata`). The alternative is old rows.
- **Another that stays,** found by a later tester (a model). Each statement requests a footer with the status 503 again, which lowers the bucket's request rate: another table took 7 to 32 s instead of 1 to 2 s (`unavailable_skipped`).
  Not retrying a sampled footer after a 503 might fix it; there was no time.
- **A later fix.** A long string that contradicted its log only in its last character was not noticed. A truncated minimum is a prefix of the logged one, and a truncated maximum is shorter than the logged one and one character above it; all else contradicts. `last_character` failed without that.
