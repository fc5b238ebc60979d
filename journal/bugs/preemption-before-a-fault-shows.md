# A query that was preempted before its fault showed had no deadline

- **Found by** the simulation: seeds 383, 1046 and 1488 with fills, and 2938 with groups.
- **Symptom.** The query neither restarted nor failed within 60 s of the fault.
- **Cause.** A preemption only requeues a query, and the fault was noticed when the query no longer ran on that worker.
- **Fix.** A requeued query becomes a restart if a worker of its last attempt turns out to be faulty within 40 s.
- **Tests.** `a_query_that_is_preempted_before_its_fault_is_noticed_restarts_in_time` and `a_preempted_query_becomes_a_restart_if_its_worker_had_a_hung_disk` in the simulation.
