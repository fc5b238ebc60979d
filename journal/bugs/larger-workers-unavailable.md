# A query failed although some workers had the memory or spill space for it

**Found by** `memory_fuzz` (seed 403997), and by the planner tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| 53000 or 53200 while every larger worker was left out for slowness or a fault | Only workers that were not left out counted as larger | The limit on exclusions applies among the workers that fit, so some of them are used |
| The same while they were paused, stalled, draining or lost | The query fell back to the small workers at once | It waits up to 20 s for one, outside the fair queue's count |
| 53400 from two or more workers with small spill quotas | Only a single small quota counted as a fault | The query is retried on the workers with twice that quota, if there are any |
| A result's quota excluded a worker with a small spill quota | Both errors are 53400 | Only an error of the spill quota counts |

**Cost.** The error comes 20 s later if the larger worker does not return. A runaway on a mixed cluster has one attempt for each doubling of the quota.

**Failed attempts.** The older rule, that a single small quota is a full disk, was kept at first. Two small workers were then excluded in turn, and the query failed
with 53100 (found by the scheduler tester, a model). That rule is deleted, so a worker that starts on a full disk costs each query that spills on it an attempt.

Waiting for any listed worker delayed the error after a worker was replaced by a smaller one. A lost worker no longer counts once it has a successor.

**Tests.** `tests/execution/test_unequal_workers.py` and `simulation/unequal_workers.rs`. The expected failure had required a wait of over 60 s, which the promise of 60 s rules out.
`test_several_small_spill_quotas_are_no_fault` had required the 53400. Its successors still require that no worker is excluded.
