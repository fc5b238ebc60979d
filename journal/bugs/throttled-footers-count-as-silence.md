# Footers that wait for a throttled bucket count as silence

- **Found by** the tester of the lake fixes (a model).
- **Symptom.** 58030 for 3 of 4 queries that need all 60 files of a partitioned Delta table, at 10 requests a second.
- **Cause.** Each directory has its own `Health`, which sees no event while the load waits for a permit or its `HEAD` for the throttle.
- **Not fixed.** No time. Silence could be measured by bucket, from the permit on.
- **Test.** `throttled_footers` in `tests/known_bugs/`, which is expected to fail.
