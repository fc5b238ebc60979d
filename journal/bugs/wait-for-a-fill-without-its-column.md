# A query waited for a fill, and then did not read the cache

- **Found by** the regressions tester (a model).
- **Symptom.** Two joins that filter opposite sides took longer together than in sequence. The hot key in the report was not the cause.
- **Cause.** The first query's fills used up the credit. The second waited for one of them, was refused one more column in the other, and then shuffled both tables.
- **Fix.** A further column of a pending fill needs no credit, and overdraws it.
- **Cost.** The fills have more columns.
- **A second cause.** A query waited for any fill that one scan could use, as in a `UNION ALL` whose other table is not cached. It now plans with the coverage that the fills will give, and
  waits only for those that this plan reads. That costs one more planning.
- **Open.** Both joins now read the cache, but they pay for its fills: 15.9 CPU seconds together against 8.8 in sequence, and 1.6 for each later run. Only faster fills, or not waiting for them, would change that.
  `test_joins_that_exclude_a_hot_key_cost_no_more_together` in `tests/known_bugs/test_sharing_issues.py` shows it.
- **Tests.** `test_queries_that_wait_for_a_fill_add_their_columns` and `test_query_waits_for_no_fill_that_it_would_not_read`, which failed before its fix, in `tests/execution/test_cache_fallbacks.py`.
