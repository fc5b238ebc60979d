# The quoted default of `lag` and `lead` was read in UTC

**Found by:** the SQL tester (a model).

**Symptom.** In New York, `lead(scanned_at, 1, '2025-04-01')` gave `2025-03-31 20:00-04`. A wider default failed.

**Cause.** The binder cast the default to the value's type, with a fixed time zone.

**Fix.** The value and the default get their common type by ordinary casts, as in PostgreSQL 15. Two checks of the earlier refusals were deleted from `differences/semantics.slt`.

**Test.** `shift_defaults` in `tests/sql/test_query_semantics.py`.
