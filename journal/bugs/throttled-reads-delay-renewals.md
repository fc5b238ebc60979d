# Throttled reads delay the renewal of the activity

- **Found by** the tester of the store fixes (a model).
- **Symptom.** 40001 at `COMMIT`, beside 30 queries that list tables in a bucket of 15 requests a second. 0.5.0 has it too.
- **Cause.** By reading, the renewal follows a read of the catalog, which has no priority.
- **Not fixed.** No time. The renewal could have its own task.
- **Test.** `throttled_listings` in `tests/known_bugs/`, which is expected to fail.
