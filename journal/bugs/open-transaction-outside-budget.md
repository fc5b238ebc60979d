# An open transaction's memory was outside the budget

- **Found by** the access tester (a model).
- **Symptom.** Two readers' sessions took a coordinator with a budget of 640 MiB to 1,244 MiB, with savepoint names or passwords of 1 MB.
- **Cause.** Savepoints, uncommitted steps and temporary definitions had no charge.
- **Fix.** Each is charged to the session's account: a savepoint for its name and settings, and a step for twice the JSON of its changes, and for its text if it retains that.
  The first fix charged the text of each `INSERT` too, which failed large loads (found by the tester of the SQL fixes, a model).
- **Tests.** `test_open_transaction_is_charged` in `tests/clients/test_coordinator_memory.py`.
