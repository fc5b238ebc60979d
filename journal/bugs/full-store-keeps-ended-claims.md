# A full store under load never deleted a dropped or rolled-back table

- **Found by** the record tester (a model).
- **Symptom.** Small queries used up each block that the collector released. The table's files then stayed, and every query failed with 40003.
- **Cause.** An activity that could not be rewritten kept its ended claims, because its age counted only writable time. So did a pending table's age, and the
  commit that ends it could use only the collector's half of the reserve.
- **Fix.** The time in which the store is full counts for both, and for a lost coordinator's unpublished result, which had the same fault. The write that frees such files
  may use all of the reserve but one block, which stays for `DROP TABLE`.
- **Cost.** On a store that is full for twice the orphan timeout, one coordinator can collect the files of another's query or open transaction, which then fails with 40001.
  That is [N5](N5-full-store-ends-live-query.md), which is fixed for a directory and a lead on S3. The fix stays, because a coordinator
  that cannot write looks like a lost one, and the old bug failed every query for up to an hour.
- **Tests.** `test_claim_that_cannot_be_withdrawn_keeps_no_dropped_table`, `test_lost_result_is_collected_after_other_writes_have_used_the_reserve` and
  `test_table_of_a_lost_coordinator_is_collected` in `tests/store/test_full_store.py`.

**A regression**, found by the store tester (a model). Tiny uncommitted tables used up the reserve, so that `DROP TABLE` failed. The collector now takes more than
its half only for files that exceed the whole reserve. The test is `test_small_orphans_leave_half_of_the_reserve_for_drop_table`.
