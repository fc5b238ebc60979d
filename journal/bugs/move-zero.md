# `MOVE 0` reported no row

- **Found by** the SQL tester (a model).
- **Symptom.** PostgreSQL reports 1 if the cursor has a current row.
- **Cause.** A cursor did not know whether it had one.
- **Fix.** It records whether its last fetch got all the rows that it asked for.
- **Tests.** `cursor_positions` in `tests/sql/test_statement_forms.py`.
