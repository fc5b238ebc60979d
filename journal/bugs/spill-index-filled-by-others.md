# A query failed because others had filled the spill index

**Found by** a review (a model), from the code, and since reproduced with two queries of 67 joins.

**Cause.** "too many operators spill at once" was a final 53200 for whichever query wrote next, if it had over 1/64 of the index.

**Fix.** If the query's own extents would fit, the worker reports that as contention. The retry is then not counted, and [waits for room in the index](N4-spill-index-retry-waits.md).
Without that wait, all such queries could fail and start again together.

**Cost.** On a busy worker the retry [can wait long](large-page-passed-by-later-queries.md).

**Tests.** `test_a_query_is_retried_if_another_fills_the_spill_index` in `tests/execution/test_scratch_retry.py`, and
`a_full_index_is_contended_only_if_the_query_would_fit_alone` in `crates/spill/tests/spill.rs`.
