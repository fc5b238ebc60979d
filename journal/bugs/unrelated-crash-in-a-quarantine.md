# A fourth, unrelated crash fails a quarantined query (open)

- **Found by** a reviewer of the scheduler (a model).
- **Symptom.** A query was computing during three crashes that another query caused. If a worker of its quarantine then crashes for any other reason, it fails with 08006.
- **Cause.** A coordinator sees only that a connection has closed. The kernel's `SIGKILL` for a query's memory and an operator's look alike, and the tests of a crashing query use the latter.
- **Why it stays.** Up to the fourth crash, the record of the innocent query equals that of a query that crashes workers: both computed during four crashes, the last time alone. Any rule that
  retries the first lets the second crash a fifth worker, which loosens a documented limit and only moves the case to the fifth crash. [Other evidence](../crash-quarantine.md) was considered. The brief permits an error after a crash.
- **Test.** `test_unrelated_crash_fails_no_quarantined_query` in `tests/known_bugs/test_crash_issues.py`.
