# A query repeated a fill that had failed during its planning

- **Found by** `test_rows_that_the_filter_skips_do_not_fail_the_query`, which began to fail in most runs once planning took a few milliseconds longer.
- **Symptom.** Two failed fills instead of one. The answer was right.
- **Cause.** A failed fill stopped only its waiters from starting another. This one failed in 3 ms, while its requester was still forming another table's segments.
- **Fix.** It stops all its requesters.
- **Tests.** That test, unchanged.
