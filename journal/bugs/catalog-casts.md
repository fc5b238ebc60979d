# Catalog queries with `regnamespace`, `regtype` and `has_schema_privilege` gave wrong rows

**Found by** the clients tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `relnamespace::regnamespace::text = 'public'` found no table | The type was `text`, so the value was `'2200'` | It is an id with a name, as `regclass` is |
| `atttypid::regtype IN ('float8')` found no column | The canonical name was compared as text | The other operands become canonical names too |
| `'numeric(10,2)'::regtype` was NULL | The lookup took no modifier or schema | It removes them |
| `has_schema_privilege('public', 'CREATE')` was false | It ignored the role | It follows the session's role, and is NULL for another user |
| The `regclass` of a table `order` had no quotes | Only its characters were checked | PostgreSQL's keywords are quoted |

**Failed attempt.** Comparing ids instead broke such a test under `GROUP BY atttypid::regtype`, and one of a text column. A lookup for each name of a list needed a limit,
above which the SQL tester (a model) got the wrong rows again, so a list is one subquery. That tester also found `'pg_catalog.date'::regtype` refused, which is fixed.

**Tests.** `test_object_ids_are_shown_as_in_postgres` and `test_regclass_quotes_a_keyword` in `tests/clients/test_clients.py`.
