# `percentile_cont` of intervals lost their fields

- **Found by** the review of the documented differences (a model).
- **Symptom.** The median of `1 month` was `30 days`, which gives another date when it is added. `36 hours` became `1 day 12:00:00`.
- **Cause.** Intervals were interpolated as lengths in a float.
- **Fix.** The window operator computes `lower + (upper - lower) * fraction` on the intervals, as PostgreSQL does.
- **Cost.** Intervals have no histogram, so each group is sorted on one worker. The median of 5 million took 0.56 s instead of 0.22 s, on two workers of a loaded machine.
- **Test.** `test_interval_percentile` in `tests/sql/test_postgres_values.py`.
