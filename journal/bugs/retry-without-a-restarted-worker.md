# A retry without a restarted worker exceeds the spill quota

- **Found by** the record tester (a model).
- **Symptom.** 53400 after one worker's restart, for a query that fits only on all workers. 0.5.0 has it too.
- **Cause.** A shortage gets another attempt only if the query's own history narrowed it, not if a worker was absent or excluded.
- **Not fixed.** No time. `Attempt::is_narrowed` could include an absent worker, but the next attempt must then also outwait that worker's exclusion.
- **Test.** `costs_no_spill_quota` in `tests/known_bugs/`, which is expected to fail.
