# Four workers with storage faults failed a query

- **Found by** the compound fault check, and a tester (a model).
- **Symptom.** Beside four workers with full spill disks or wrong credentials, a query failed at its fourth error, however many healthy workers there were.
- **Cause.** Each attempt revealed one worker, and each error counted toward the limit of four. Twins:
  - The record tester (a model) found that two workers without the store's mount sufficed, since each was avoided only at its second error.
  - A worker with a tiny spill quota made the query forget the faulty workers, as if leaving them out had caused its shortage.
  - The rotation moved a gather by one worker, so it visited each of a rack in turn.
  - A cancellation withdrew the query's report even after its retry had run well without that worker.
- **Fix.** An error that helps to rule out a worker counts only among 16, until every worker has had one. From the third error on, an attempt collects the reports of one tick,
  so a rack costs a few attempts. A shortage returns to all workers only if no larger one exists. A retry skips a third of the rotation. A retry that has run twice as long as the failed attempts confirms their reports.
- **Incomplete at first.** The tester of the fix (a model) showed that a narrow query used up its snapshots on 12 of 24 workers without the tables' mount. From its fourth snapshot on, one report of a change now rules out a worker.
- **Regressions,** found by that tester. A query that fills any disk by itself excluded each worker in turn, so a full disk is now a report that the query's failure withdraws. A narrowed query
  waited for a lost larger worker, and now returns to all workers. That attempt also left out the worker that its predecessor had occupied, and no longer does.
- **Cost.** An error that every worker has, but that only one meets in each attempt, such as a forbidden file or disks that the query itself fills, can take 16 attempts instead of 4. So can uploads that hang on all workers while the coordinator reaches the store. Hung reads still fail the query at the fourth, or at their deadline.
- **Rejected.** No limit but half of the workers: one forbidden file would then take 200 attempts, and exclude 200 workers.
- **Tests.** `tests/faults/test_faulty_workers.py`, of which three failed before the fix, `faulty_workers.rs` in the simulation, which also has the retry on an occupied worker, and `scripts/check-faults --compound`.
