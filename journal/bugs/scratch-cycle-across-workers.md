# Queries waited 30 s for each other's memory on different workers

**Found by** `memory_fuzz`: seeds 303750 to 303759 took 41 to 75 s, and had reached the statement timeout.

**Cause.** A dump of the pools showed one query waiting on the first worker for the other's minimum, and the reverse on the second. A pool sees only its own cycles, so
only the timeout of 30 s ended this one, and the retries formed it again.

**Fix.** A request that other queries' minimums exclude gives up after twice its query's age, within 5 to 30 s. The retry loses no more than that age, and is not counted. The seeds took 20 s.

A request that timed out because of memory that other queries had borrowed and could not spill counted towards the 8 retries, and so could end in 53200. It no longer counts.

**Rejected.** Ending only the less urgent query's wait. The more urgent one can also wait for a query that is suspended for it.

**Cost.** A young query that would have had its memory after 5 to 30 s has a further attempt. A cycle among queries older than 15 s still lasts 30 s.

**Tests.** `test_a_task_that_needs_another_query_to_end_is_retried_early` in `tests/execution/test_scratch_retry.py`, and `scratch_is_contended_by_memory_that_only_other_queries_have_borrowed` in `crates/memory/tests/pool.rs`.
