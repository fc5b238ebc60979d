# A nested `regclass` showed its id

- **Found by** the clients tester (a model).
- **Symptom.** `'t'::regclass` gave a number inside `UNION`, `CASE`, `coalesce` or a subquery.
- **Cause.** The engine has no such type. An id becomes a name by syntax, and only a whole output column was recognized.
- **Fix.** Those forms pass the property on, except a subquery in `FROM` and a CTE.
- **Failed attempt.** A set operation first followed its first operand. The numeric tester (a model) showed that it then compared names with ids, so now all operands must agree.
- **Open.** An operand of a set operation beside an `oid` or NULL shows its id. A column of a subquery can be compared with ids and be returned by `*` in one query, so it needs a type of its own in the planner.
- **Tests.** `test_catalog_expression` in `tests/session/test_clients.py`, and `tests/known_bugs/test_client_issues.py` for the rest.
