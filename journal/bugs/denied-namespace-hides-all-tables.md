# One denied namespace removed all Iceberg tables from listings

- **Found by** the operator tester (a model).
- **Symptom.** If the REST catalog answered 403 for one namespace's tables, `information_schema.tables` had no Iceberg table.
- **Cause.** Any error of any namespace was treated as an outage of the catalog.
- **Still open.** An attempt omitted each namespace whose listing failed with `PermissionDenied`. The test still failed, probably because `RestCatalog::list_tables` reports a 403 as another kind.
- **Test.** `test_denied_namespace_hides_only_its_own_tables` in `tests/lake/test_rest_catalog.py`, which is expected to fail.
