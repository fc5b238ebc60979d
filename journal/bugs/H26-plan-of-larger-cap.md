# H26: a restart kept a plan that was made for a larger cap

**Found by** the design review (a model). After one crash, a query got 53000 on a smaller worker, although the same SQL ran there.

**Cause.** `Plan::suits_workers` compared only the number of workers.

**Fix.** It also compares the smallest worker's threads and pool, for queued queries too.

**Test.** `tests/faults/test_control_link.py::test_restart_on_a_smaller_worker_is_planned_again`.
