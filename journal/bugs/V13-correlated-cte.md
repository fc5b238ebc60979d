# The references to a correlated CTE saw different rows

**Found by:** the suites tester (a model).

**Symptom.** With ties under `LIMIT`, or with `random()`, `chosen EXCEPT chosen` was not empty.

**Cause.** A correlated relation cannot be shared, and the binder silently gave each reference a copy of its own.

**Fix.** The planner marks a correlated CTE that has several references. `bind/named_subquery.rs` extends its sort orders so that all copies have the same rows. If that is impossible, as with `random()`, it numbers the outer rows, and evaluates the CTE once for each into a shared relation. That needs one uncorrelated enclosing query; otherwise the statement is refused, as is `random()` in a correlated row-valued `IN`. Cost: such a CTE sorts by all its columns.

**Test.** `correlated_ctes` and `test_references_to_a_correlated_cte_break_ties_alike` in `tests/sql/test_query_semantics.py`.
