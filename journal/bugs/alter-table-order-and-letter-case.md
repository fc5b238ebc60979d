# `ALTER TABLE` and `INSERT` missed columns with capitals, and actions ran in another order

- **Found by** the planner, reports and store testers (models).
- **Symptom.** `ADD COLUMN IF NOT EXISTS Price` added a column that hid `Price`, and `INSERT INTO t (Price)` failed. `SET DEFAULT 3, DROP DEFAULT` left no default, unlike in PostgreSQL.
- **Cause.** Statements compared names exactly, and ran actions as they were written.
- **Fix.** `find_name_index` has the rule of queries, for all statements. Actions are sorted into PostgreSQL's passes.
- **Tests.** `test_statement_finds_a_column_as_a_query_does` and `alteration_order` in `tests/sql/test_statement_forms.py`.
