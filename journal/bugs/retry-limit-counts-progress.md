# The limit of 64 retries failed queries that were making progress

- **Found by** a fixer (a model), by reading.
- **Symptom.** A query that 70 workers with different caps refused failed with 53000, although a larger worker could run it. So would one from which other queries took its scratch 64 times. Both succeeded in 0.5.0.
- **Cause.** Every shortage and refusal counted.
- **Fix.** One counts only if it rules out no further worker, and no other query's memory is its cause. A join condition whose memory may be held for its own query's request for scratch says so, and counts. That was the case that could have repeated without end.
- **Cost.** As with preemption, only `statement_timeout` limits the retries that other queries cause.
- **Tests.** `test_a_query_that_70_unequal_workers_refuse_runs_on_a_larger_one` in `tests/execution/test_scratch_retry.py`, and `decides_each_retry_from_the_history`.
