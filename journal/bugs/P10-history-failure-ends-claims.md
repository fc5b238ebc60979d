# P10: failing writes to `history/` ended a coordinator's claims

- **Found by** the store tester (a model).
- **Symptom.** Another coordinator collected the table of an open transaction, whose commit failed with 40001.
- **Cause.** One function saved the history and then renewed the activity, and returned at the first error.
- **Fix.** They run in separate tasks, so a hung write does not delay the other either. A collector that cannot record a lost
  coordinator's queries also continues its pass.
- **Test.** `test_claims_are_renewed_while_the_history_fails` in `tests/store/test_store_recovery.py`.
