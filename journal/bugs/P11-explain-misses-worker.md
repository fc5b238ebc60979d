# P11: `EXPLAIN` missed a worker's return

**Found by** the design review (a model). It failed with 53000 after 10 s, although the worker was back after 1 s.

**Cause.** It waited only for a registration, and had its own copy of the timeout.

**Fix.** It polls the scheduler for the shape, and for the timeout that queries have.

**Test.** `tests/faults/test_control_link.py::test_explain_waits_for_a_worker_to_resume`.
