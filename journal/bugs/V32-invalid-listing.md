# An S3 listing with status 200 and an error body counted as empty

**Found by:** the tables tester (a model).

**Symptom.** `count(*)` was 0 after one such response for a Spark log, or two for a table's prefix.

**Cause.** Every field of the page had a default, and the root element was not checked. A commit log that listed as missing counted as empty.

**Fix.** A body must be a `ListBucketResult`, and a truncated one needs its continuation token. It may have no `Error` element, which a first fix missed. Anything else, a cut-off body too, is retried like a dropped connection. A vanished log is an error. `list_tables` no longer omits a file whose first bytes fail to read with an I/O error.

**Test.** `test_invalid_listing_with_status_200_is_retried` in `tests/tables/test_table_listing.py`.
