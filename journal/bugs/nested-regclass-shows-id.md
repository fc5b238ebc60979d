# A nested `regclass` showed its id

- **Found by** the clients tester (a model).
- **Symptom.** `'t'::regclass` gave a number inside `UNION`, `CASE`, `coalesce`, a subquery or a CTE. An unknown name cast to `regtype` was NULL.
- **Cause.** The engine has no such type. An id becomes a name by syntax, and only a whole output column was recognized.
- **Fix.** Expressions pass the property on, and so do the columns of subqueries, CTEs and set operations, whose names are resolved for that. An enclosing query converts the outputs, so
  the query itself compares and sorts ids. The planner checks the type in a literal that is cast to `regtype`.
- **Failed attempt.** A set operation first converted each operand as its first one. The numeric tester (a model) showed that it then compared names with ids.
- **Deliberate.** In a test for equality, an unknown type equals no other. Clients compare with types such as `json`, which only PostgreSQL has.
- **Open.** A column that `FULL JOIN ... USING` merges shows its id under `*`. That needs a type in the planner. So does the cast of a text column, which fails with 42883.
- **Tests.** `tests/clients/test_clients.py`, and `tests/known_bugs/test_client_issues.py` for the rest.

**Also open**, from the tester of this fix (a model): `unnest` and an outer column, because `id_columns.rs` gives up on a relation whose columns it does not know.
`test_text_of_a_passed_regclass_is_its_name` is expected to fail.

**Fixed later.** `lag` and the like, and a join with an alias, pass the property on. `(x::regnamespace)::text` was named `max`, after its macro, which a comparison with 73f8706 showed.
Outputs are now named before any such cast is expanded. `test_object_ids_are_shown_as_in_postgres` has these cases.
