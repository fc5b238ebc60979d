# ADBC's PostgreSQL driver could not list tables

- **Found by** the clients tester (a model).
- **Symptom.** `adbc_get_objects` failed with 42883.
- **Cause.** There was no `pg_my_temp_schema`. The driver's query of constraints also uses arrays, on CTEs of an empty catalog relation, and only such a relation itself was pruned.
- **Fix.** The function exists, and a CTE that was pruned counts as empty.
- **Open.** The driver lists schemas only for the database whose name it connected with, and `pg_database` has only `plimsoll`. A second row would show every table twice in other tools.
- **Tests.** `test_adbc_lists_objects_over_the_postgres_protocol` in `tests/clients/test_clients.py`, and `tests/known_bugs/test_client_issues.py` for the rest.
