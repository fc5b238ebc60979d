# A failed S3 listing beside a marker object read as an empty table

**Found by:** the record tester (a model).

**Symptom.** With an empty object `lake/events` beside `lake/events/`, a listing that failed with 503 gave `count(*)` 0.

**Cause.** `find_root` took the empty object for the table's only file whenever the listing had not succeeded.

**Fix.** An empty object stands for the table only if the listing succeeded and found nothing.

**Test.** `test_marker_object_does_not_hide_a_failed_listing` in `tests/tables/test_table_listing.py`.
