# The REST catalog's secrets reached readers

**Found by** the access tester (a model).

**Symptom.** An error had the whole body of a response that could not be parsed, with vended keys or the OAuth token, and the history and the log kept it. The password of
`--iceberg-catalog` was in errors and in `system.relations`. One unsupported or denied table failed every unfiltered query of column metadata with 58030.

**Cause.** The errors of `iceberg-catalog-rest` carry bodies and URLs, and expose no status. So each was printed whole, and each but a 404 was an I/O error.

**Fix.** `rest_client.rs` and `rest_catalog.rs` send the five requests themselves, and that crate is no dependency. An error has a status or a position, and the URL without credentials.
A table's metadata goes through the same parser as a file's, so a `geometry` column is 0A000, and tables that only their location could read work. The status 403 for a table is 42501.
An empty `next-page-token` ends a listing.

**Cost.** An error no longer has the catalog's own message. The client was run only against the tests' mock, over HTTP.

**Tests.** `tests/lake/test_rest_catalog.py`: `test_errors_have_no_secret`, `test_unreadable_table_fails_only_its_own_queries`, `test_empty_page_token_ends_a_listing`.
