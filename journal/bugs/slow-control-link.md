# One slow control link stopped every query

**Found by** the tester of the scheduler fixes (a model), as a regression of H9's fix. After a plan of 800 kB to a worker behind 10 kB/s,
another user's join got no answer in 62 s, and the worker kept its weight.

**Cause.** Any progress restarted the heartbeat's timeout, with no bound on its age. Each later request for a slot waited in the same backlog.

**Fix.** A worker is slow once its heartbeat is 6 s old, and three times as old as most workers' became. Its queries restart without it.
If most links are slow, as under a large plan for all workers, none is.

**Cost.** A plan that takes over 6 s to reach healthy workers, and goes to at most half of the workers, looks the same. Their queries move, at most
three times and without using up attempts.

**Test.** `tests/faults/test_control_link.py::test_worker_with_a_slow_control_link_is_left_out`.
