# The control tests' endless query ended

**Found by:** the audit of the history (a model).

**Symptom.** `test_lost_coordinator_costs_only_its_own_queries[pause]` failed on a busy machine.

**Cause.** Eager aggregation reduced one input of the query to a few depots, so it ended after 3.4 s, and every test that used it raced with it.

**Fix.** The tests use the harness's `ENDLESS_SQL`, whose aggregate reads both inputs, and assert that it still runs at the fault.

**Test.** `tests/faults/test_control.py`. With the old query, the new assertion fails whenever the query has ended.
