# A damaged checkpoint was an internal error

- **Found by** the lake fixer (a model), by changing one byte in each of 500 copies of a checkpoint.
- **Symptom.** 7 copies failed with XX000, and 4 with 58030, instead of XX001.
- **Cause.** The Parquet decoder panics at some damaged pages, and the file system refuses a path with a zero byte.
- **Fix.** Both are reported as a corrupt log.
- **Test.** `test_damaged_checkpoint_page_is_reported_as_corruption` in `tests/lake/test_metadata_limits.py`.
