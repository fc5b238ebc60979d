# A query failed only once its table was cached

- **Found by** the cache tester (a model).
- **Symptom.** `WHERE weight / piece_count <> 0 AND extract(year FROM scanned_at) >= 2026` gave 22012 over the cache, and rows over the files.
- **Cause.** A scan of files prunes the row groups that have the zeros. A cached read prunes only whole segments.
- **Fix.** After an error of SQLSTATE class 21 or 22 in a plan that reads the cache, the query runs once more without it. Other errors stay final, so that no internal error is hidden.
  `sharing_fuzz` checks the errors that cause such a rerun, as it checks those of a pass.
- **Cost.** A query over the cache that fails anyway takes two attempts.
- **Tests.** `test_error_in_rows_that_a_file_scan_prunes_fails_no_query` in `tests/execution/test_cache_fallbacks.py`.
