# A view's quoted time was in each reader's zone

- **Found by** a reviewer (a model), from the code. A comparison with PostgreSQL reproduced it.
- **Symptom.** A view with `scanned_at >= '2026-01-01'` had other rows for a reader in another time zone. PostgreSQL fixes the instant when the view is created.
- **Cause.** A view stores its text, which is planned with the reader's settings.
- **Fix.** It also stores its creator's `TimeZone`, in which its quoted literals are read. Casts, `date_trunc` and `'today'` keep the reader's, and a view that it reads keeps its own.
- **No fix is possible** for a view of an earlier release, which recorded no zone. It behaves as before until it is replaced.
- **Test.** `test_literal_in_a_view_has_the_time_zone_of_its_creator` in `tests/sql/test_postgres_values.py`.
