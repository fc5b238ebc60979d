# V23: the history of a killed coordinator gave the opposite outcome

- **Found by** the store and record testers (models).
- **Symptom.** A confirmed `CREATE TABLE AS` was recorded as failed, and an interrupted `COPY` as finished.
- **Cause.** The collector inferred every outcome from the manifest.
- **Fix.** A table's outcome comes from the catalog version that ended its query. The activity marks other writing statements, and a
  coordinator removes one from its activity before it confirms it. One that is still listed was not confirmed, and gets 40003.
- **Cost.** A writing statement that lasted over a flush waits for two more writes, for at most 5 s.
- **Tests.** `test_history_of_a_killed_coordinator_has_the_real_outcome` in `tests/store/test_store_recovery.py`, and
  `the_outcome_of_a_lost_writing_query_is_not_that_of_its_result` in the store crate.
