# A quarantined query blocked all others on the only worker

- **Found by** a review of changed tests (a model).
- **Symptom.** A short query waited for twice the CPU time of the quarantined query's longest crashed attempt.
- **Cause.** A quarantine took the whole worker.
- **Fix.** A query that has met no crash, and has no other worker, runs beside it. `SlotRequest` has a new field.
- **Cost.** If such a query crashes the only worker, the quarantined one fails.
- **Tests.** `test_short_query_runs_beside_a_quarantined_one_on_the_only_worker` in `tests/faults/test_restarts.py`, and `new_queries_run_beside_quarantined_ones_on_the_only_worker`.
