# One denied namespace removed all Iceberg tables from listings

- **Found by** the operator tester (a model).
- **Symptom.** If the REST catalog answered 403 for one namespace's tables, `information_schema.tables` had no Iceberg table.
- **Cause.** Any error of any namespace was treated as an outage of the catalog.
- **Fix.** The 403 for a listed namespace is a denial (42501), and a listing omits only that namespace, with a warning. An earlier attempt failed because the client reported that status as an I/O error.
- **A regression,** found by the tester of the fix (a model). A denied nested namespace then counted as absent, so that one is still an I/O error.
- **Test.** `test_denied_namespace_hides_only_its_own_tables` in `tests/lake/test_rest_catalog.py`, which failed without the fix.
