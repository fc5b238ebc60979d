# A full store under load never deleted a dropped or rolled-back table

- **Found by** the record tester (a model).
- **Symptom.** Small queries used up each block that the collector released. The table's files then stayed, and every query failed with 40003.
- **Cause.** An activity that could not be rewritten kept its ended claims, because its age counted only writable time. So did a pending table's age, and the
  commit that ends it could use only the collector's half of the reserve.
- **Fix.** The time in which the store is full counts for both. That commit may use the whole reserve if the table has files, as `DROP TABLE` does.
- **Cost.** On a store that is full for twice the orphan timeout, one coordinator can collect the table of another's open transaction, whose commit then fails.
- **Tests.** `test_claim_that_cannot_be_withdrawn_keeps_no_dropped_table` and `test_table_of_a_lost_coordinator_is_collected` in `tests/session/test_full_store.py`.
