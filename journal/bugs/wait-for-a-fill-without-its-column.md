# A query waited for a fill, and then did not read the cache

- **Found by** the regressions tester (a model).
- **Symptom.** Two joins that filter opposite sides took longer together than in sequence. The hot key in the report was not the cause.
- **Cause.** The first query's fills used up the credit. The second waited for one of them, was refused one more column in the other, and then shuffled both tables.
- **Fix.** A further column of a pending fill needs no credit, and overdraws it.
- **Cost.** The queries that wait for a fill still pay for it, which is about twice a shuffle.
- **Tests.** `test_queries_that_wait_for_a_fill_add_their_columns` in `tests/execution/test_cache_fallbacks.py`.
