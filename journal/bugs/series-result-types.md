# `generate_series` had other types than in PostgreSQL

- **Found by** the review of the documented differences (a model).
- **Symptom.** A series of dates had no zone, and did not follow a change of the clocks. `sum(n) / 4` over `generate_series(1, 2 + 3)` was 3.75 instead of 3.
- **Cause.** Dates became `timestamp`. A series was of `integer` only if a rewrite of the syntax saw literals.
- **Fix.** Dates become `timestamptz`. The types of the arguments decide between `integer` and `bigint`, and the rewrite is deleted.
- **Test.** `test_series` in `tests/sql/test_postgres_values.py`.
