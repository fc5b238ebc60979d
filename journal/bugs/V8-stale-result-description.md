# V8: JDBC decoded rows with a stale description

- **Found by** the clients tester (a model).
- **Symptom.** After a table was replaced, 12.5 read as 4623226492472524800, or columns were exchanged. Where the server noticed, 0A000 persisted for the connection.
- **Cause.** Only a statement's Describe was remembered, not a portal's, and only type ids were compared. The error lacked the routine name on which pgjdbc prepares again.
- **Fix.** A statement and its portals share a hash of the last description: names, types and, without parameters, modifiers (a `numeric`'s scale can follow a parameter's value).
  A prepared `FETCH` is checked too. A parameter's column is always named `?column?`, since its name depended on whether the value was NULL.
- **Tests.** `test_described_columns_cannot_change_silently` in `tests/clients/test_postgres_messages.py`, and `test_jdbc` in `tests/clients/test_clients.py`.
