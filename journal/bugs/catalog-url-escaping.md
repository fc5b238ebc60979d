# A name with `+` or `;` could read another table of an Iceberg catalog

- **Found by** a tester of the lake fixes (a model), by reading the code. The lake fixer (a model) reproduced it on a mock.
- **Symptom.** `"q1+q2"` returned the rows of `"q1 q2"`, and `"q1;q2"` those of `q1`, as a table's or a namespace's name.
- **Cause.** Only `%`, `#`, `?` and control characters were escaped. The specification has plain path parameters, but Iceberg's `RESTCatalogAdapter` decodes them with `URLDecoder`, for which `+` is a space
  (apache/iceberg, pull request 15989). The mock also removes `;` and what follows it, as a path parameter of a servlet. A response does not name its table, so the client cannot notice.
- **Fix.** All but the unreserved characters of RFC 3986 are escaped, as pyiceberg does.
- **Cost.** None. No real server was tested.
- **Test.** `test_java_server_returns_no_other_table` in `tests/lake/test_rest_catalog.py`, which failed without the fix.
