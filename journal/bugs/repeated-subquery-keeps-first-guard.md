# A repeated subquery operand had a value only where its first occurrence was reached

- **Found by** the core tester (a model).
- **Symptom.** `x BETWEEN SYMMETRIC a AND (subquery)` lost rows, and `date_part(column, (subquery))` was NULL.
- **Cause.** The subquery was joined once, under the conditions of its first occurrence.
- **Fix.** A value is reused only under conditions that imply those it was bound under.
- **Test.** The `operand of` cases in `tests/sql/test_scopes_and_guards.py`.
