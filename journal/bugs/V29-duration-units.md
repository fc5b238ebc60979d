# Durations in different units were mixed

**Found by:** the tester of documented caveats (a model).

**Symptom.** One second read as 1,000,000,000 from a file of pandas and as 1,000,000 from one of Polars, in one table.

**Cause.** Parquet has no duration type. The unit is only in the `ARROW:schema` property, which was not read.

**Fix.** The unit is read. A column whose sampled files agree stays `bigint`, as documented; one whose files differ is an `interval`; an unsampled file in another unit fails with the advice to declare `interval`. Rejected: scaling to the finest unit, which would change every value's meaning when one file is added.

**Test.** The four tests of durations in `tests/tables/test_stored_values.py`.
