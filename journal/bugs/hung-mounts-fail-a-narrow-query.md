# Hung mounts on many workers fail a narrow query (open)

- **Found by** the tester of the fixes for faulty workers (a model).
- **Symptom.** With a mount hung on 10 of 24 workers, a query on 8 fails with 58030 after 55 s. With 6 of 24 it succeeds.
- **Cause.** Only the workers of an attempt notice their hang, after 15 s. Each retry meets further ones, which looks like one outage of the storage.
- **Not tried.** All workers could probe the location after the first report, as they do for [links](cut-senders-of-a-gather.md).
- **Test.** `test_many_hung_mounts_fail_no_narrow_query` in `tests/known_bugs/test_faulty_worker_issues.py`.
