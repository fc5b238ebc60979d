# A range join evaluated its operands on rows that an earlier condition excludes

- **Found by** the core tester (a model).
- **Symptom.** `ON p.country LIKE z.pattern AND p.postcode::int BETWEEN z.low AND z.high` failed with 22P02 once there were enough zones for the rewrite to a hash join.
- **Cause.** The rewrite computes a cell for every row of each input. Only the earlier conditions on that input guarded it.
- **Fix.** It does not apply if an operand is partial and another condition on both inputs precedes it.
- **Cost.** Such a join compares all pairs. Writing the range first keeps the hash join.
- **Open.** One bound does not guard the other. Declining there too would make every `x BETWEEN low::int AND high::int` quadratic.
- **Tests.** `test_range_join_stays_behind_a_condition_on_both_tables` in `tests/test_scopes_and_guards.py`, and `tests/known_bugs/test_syntax_issues.py` for the rest.
