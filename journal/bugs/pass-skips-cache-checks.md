# A shared pass skipped its members' checks of the partition cache

- **Found by** the cache tester (a model).
- **Symptom.** Two queries whose pass failed in the cache were merged again, for 12,000 attempts. A session with `partition_cache = off` read and filled the cache through a pass.
  A fill that a pass had started held memory for 45 s after all members were cancelled.
- **Cause.** A pass consulted the cache without its members' ids, and with its leader's settings. Nothing limited the retries after a failure of the cache.
- **Fix.** A pass uses the cache only if every member may. A fill that nobody waits for is cancelled once all queries that started it have failed. A query fails at its 64th
  interruption that is no fault, drain, slow worker or preemption, which also bounds the retries for contended scratch.
- **Cost.** One member with the cache off makes its whole pass read the files.
- **Remains.** If a member succeeds, the fill goes on for later passes, as intended.
- **Tests.** `tests/execution/test_cache_fallbacks.py`, and `decides_each_retry_from_the_history`.
