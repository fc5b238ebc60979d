# Two workers with the same fault failed queries

- **Found by** the record tester (a model).
- **Symptom.** Two of eight workers without the tables' mount failed every wide query with 40001. Two with a full spill disk failed a long query with 53100, and two of three a short one.
- **Cause.** Two reports of a missing file start a new snapshot, which forgot them. A query avoided a worker only after two errors there, and two workers' errors reached the limit of four.
- **Fix.** A query avoids a worker that has reported a changed file in two snapshots, or one error of its spill disk.
- **Cost.** With two workers that lack the mount, each query still needs five attempts, since neither is excluded.
- **Tests.** `test_two_workers_without_the_tables_fail_no_query` in `tests/faults/test_storage_faults.py`, and `derives_the_avoided_workers_from_the_history`.
