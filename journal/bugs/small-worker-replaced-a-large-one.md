# A restarted small worker counted as the successor of a lost large one

- **Found by** a review of the scheduler (a model), from the code, and since reproduced.
- **Symptom.** Two workers of one machine crashed, and the smaller returned first. A query that fitted only on the larger failed at once, instead of waiting 20 s for it.
- **Cause.** Ports are ephemeral, so a new process replaced the worker that was last lost at its IP address, whatever its size.
- **Fix.** `find_predecessor` in `scheduler/membership.rs` prefers a lost worker with the same cap and threads.
- **Test.** `test_restarted_small_worker_does_not_replace_a_lost_large_one` in `tests/execution/test_unequal_workers.py`.
