# A worker with a storage fault stayed in use

**Found by** the fault check with overlapping faults (1 and 2), the store tester (3) and the record tester (4), all models.

1. Any query that had met an earlier outage withdrew a worker's fault when it ended, so other queries used up their attempts on that worker.
   A fault is now kept while another live query blames the worker.
2. On three workers, an old exclusion for a repaired link took the only vacancy, and 60 queries failed with 40001. The newest fault now goes first, as documented.
3. Two workers with bad credentials looked like a fault of the storage. Denials are now retried up to the fourth. A forbidden file therefore costs up to four attempts.
4. The members of a shared pass that one worker could not read were queued like new queries, with no bound. They are now restarts.

**Tests.** The last four of `simulation/recovery.rs`.
