# V6: `s.user` read as the login name

- **Found by** the tester of SQL suites (a model).
- **Symptom.** Filters, joins and groups on `s.user` used the session's user name. `s.current_date` was refused.
- **Cause.** The parser makes a call of a keyword after a dot, and the binder matched only the last part of a function's name.
- **Fix.** A qualified call without parentheses becomes a column again. A session function matches only with no schema or `pg_catalog`, no clause and its own arguments.
- **Test.** `test_qualified_keyword_is_a_column` in `tests/clients/test_postgres_protocol.py`.
