# A query that crashed workers needed six crashes to fail, beside twelve others

- **Found by** the simulation, whose bound had been set to six, and by the review of the changed tests (a model).
- **Cause.** Suspects take turns. A crash early in a turn was excused, since the previous suspect had been active within 2 s, although it had been cleared.
  One before the turn's first metrics was not charged at all.
- **Fix.** A worker withdraws its reports about a suspect that is cleared, and reports the start of a turn at once.
- **Test.** `a_query_that_crashes_workers_fails_none_of_its_long_neighbours` in `simulation/crashes.rs` requires exactly four crashes, also beside 25 queries.
- **Left.** Beside a query that started after the first crash it still takes up to seven, because that query may be the cause. Failing at the fourth
  [fails innocent queries](H20-crashing-query-neighbour.md). `test_query_fails_at_its_fourth_crash_beside_a_later_query` in `tests/known_bugs/test_crash_issues.py` is expected to fail.
