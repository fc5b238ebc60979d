# Open leads

Suspicions without a test. Most come from reading the code, and were not reproduced. The README lists the bugs that have a test.

## Data and answers

No fix is possible for [lost claims, or the loss of a store's newest objects](store-limits.md).


## Hangs and failures

- A panic in one of the coordinator's essential background tasks does not end the process.
- An interrupted query that the remaining workers cannot hold starts, is preempted, and then waits in the queue without a bound.
- Queued queries fail if workers that answer heartbeats cannot reach each other for 40 s.
- Many queries that are planned again after one crash could together exceed the 40 s in which a retry must start.
- 60 readers of all columns of 300 tables of 1,000 columns, on S3 with 30 ms of latency, stay within the budget, but none had finished after 110 s.
- The parts that a worker stages for S3 are outside `--spill-quota`. Charging them would fail results under a small quota; a full disk restarts the query.
- With one worker that has bad credentials, a replaced file often gives 42501 instead of 40001.

## Checks

- `test_queued_query_outlasts_a_pause_of_its_coordinator[CREATE TABLE...]` timed out once in 31 runs at "the report is withdrawn", and never in 93 further runs of its
  scenario. The collector withdraws the report as soon as an activity lists the query, so the query had probably ended at the resumption. The cause is unknown.
- The fault check has no full store and no writers. Its matrix chooses the faulty worker at random, so that is seldom the one that gathers.
- Not run on the fixes: the tests on two cores.
