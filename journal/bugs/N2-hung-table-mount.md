# N2: one table's hung mount stops the queries on all tables

- **Found by** the tester of the record (a model).
- **Symptom.** A mount hangs on every worker during a scan. Until it answers, queries on healthy tables fail with 53000, even after that scan is cancelled.
- **Cause.** A worker reports one flag for all its storage, and gets no queries while any access is overdue.
- **Not attempted.** The blocked read keeps a task's thread and scratch, of which a worker has few. A worker that stayed in service would lose more with each
  query on that table, and then hang the others instead of failing them. A fix needs reads that own no task, and a stall that names its table.
- **Fixed later** by [threads for each mount](../resource-health.md), and tested in `tests/faults/test_hung_worker_mounts.py`.
