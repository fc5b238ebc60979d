# fastparquet's missing time read as 1970

**Found by:** the tables tester (a model).

**Symptom.** NaT in a required `datetime64[ms]` column gave `min` 1970-01-01, and a count differed with and without pruning.

**Cause.** NaT is the smallest INT64, and is left out of the bounds. Signed bounds were trusted from any writer, and the scan skipped its range check because of them, so the conversion to microseconds wrapped.

**Fix.** The range check always runs. Signed bounds are trusted only from the listed writers, like all other statistics. The smallest INT64 has no certain order, so any use of it fails with 22008. Cost: files of unlisted writers, such as fastparquet and Impala, are no longer pruned by statistics.

**Test.** `test_missing_time_outside_the_bounds_is_refused` and `test_bounds_of_an_unknown_writer_are_ignored` in `tests/tables/test_parquet_writers.py`.
