# Open leads

Suspicions without a test. Most come from reading the code, and were not reproduced. The README lists the bugs that have a test.

## Data and answers

No fix is possible for [lost claims, or the loss of a store's newest objects](store-limits.md).


## Hangs and failures

- 60 readers of all columns of 300 tables of 1,000 columns, on S3 with 30 ms of latency, stay within the budget, but none had finished after 110 s.
- The parts that a worker stages for S3 are outside `--spill-quota`. Charging them would fail results under a small quota; a full disk restarts the query.

## Intended

- An interrupted query that the remaining workers cannot hold starts, is preempted, and then waits until earlier queries end. The only alternative is to fail it.
  Test: `one_fault_fails_no_query_if_the_remaining_workers_cannot_hold_all`.
- Queued queries fail once workers have been unable to reach each other for 40 s, as in 73f8706. Each would otherwise wait to fail in turn, far beyond 60 s.
  Test: `every_query_fails_within_a_minute_if_no_workers_can_talk`.

## Checks

- The fault check has no full store and no writers. Its matrix chooses the faulty worker at random, so that is seldom the one that gathers.
- Not run on the fixes: the tests on two cores.

## Not reproduced

- `test_queued_query_outlasts_a_pause_of_its_coordinator[CREATE TABLE...]` timed out once at "the report is withdrawn", and no log remains. It did not recur in 430 further runs of its
  scenario: 355 with 12 at a time on two cores, and 75 with pauses of 11 to 36 s. The cause is unknown.
