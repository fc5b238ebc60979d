# A column that only unsampled files have bound to an outer query

**Found by:** the tables tester (a model).

**Symptom.** `... IN (SELECT parcel_id FROM events WHERE status = 'damaged')` counted 0 instead of 30, because `status` bound to the outer table.

**Cause.** The check for such a column ran while splits were listed, and the misbound predicate could prevent the listing.

**Fix.** Name resolution records each unqualified name that passes a subquery's FROM clause and binds further out. For those, as for `NATURAL JOIN`, every footer is checked before any scan is optimized away. Cost: such a query reads all footers of a table of over 256 files or 32 partitions once; qualifying the name, or declaring the columns, avoids that.

**Test.** `test_unsampled_column_never_changes_the_meaning_of_a_query` in `tests/tables/test_table_listing.py`.
