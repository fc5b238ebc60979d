# `test_lost_coordinator_costs_only_its_own_queries[pause]` sometimes timed out

**Found by** `.ci/run`.

**Cause**, from the logs. The whole load took under a second, so `system.workers` still showed no reservation. The test took that for the release, and resumed the
coordinator before any worker had dropped it. The second attempt that it then awaited was never needed.

**Fix.** The test first waits until every worker has reported the query's reservation.
