# Two workers with the same fault failed queries

- **Found by** the record tester (a model).
- **Symptom.** Two of eight workers without the tables' mount failed every wide query with 40001. Two with a full spill disk failed a long query with 53100, and two of three a short one.
- **Cause.** Two reports of a missing file start a new snapshot, which forgot them. A query avoided a worker only after two errors there, and two workers' errors reached the limit of four.
- **Fix.** A query avoids a worker that has reported a changed file three times, or one error of its spill disk. If the others then lack the memory or spill quota, it uses all again.
- **A first attempt** avoided a worker after two reports, and for good. The tester of the fix (a model) showed that a file that was really replaced twice then made a query exceed its spill quota.
- **Cost.** With two workers that lack the mount, each query still needs seven attempts, since neither is excluded.
- **Tests.** `test_two_workers_without_the_tables_fail_no_query` in `tests/faults/test_storage_faults.py`, and `derives_the_avoided_workers_from_the_history`.
