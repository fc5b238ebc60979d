# Open: later queries keep a query with a very large page waiting

**Found by** the scheduler tester (a model), from the code of H16's fix, and since reproduced.

**Cause.** Its retry is admitted once the other minimums leave room for its scratch, and later queries pass it meanwhile.

**Not fixed.** A timeout would fail a query that fits. Holding up the later queries stops them all behind one long query, as H16's first attempt did, and they would have to stay out
for the whole retry. Preempting them repeats without end if another worker has no room.

**Test.** `test_query_with_a_large_page_does_not_wait_for_later_queries` in `tests/known_bugs/test_memory_issues.py`, expected to fail.
