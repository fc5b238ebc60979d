# Flight SQL returned no rows after a warning

- **Found by** the second clients tester (a model).
- **Symptom.** A catalog query that warned of an unreachable Iceberg catalog, and then moved to the workers, returned 0 of 51,000 rows and no error.
- **Cause.** `Handle::execute` looked for the query id only in the first notice. Without an id, the ticket held the empty placeholder for the saved rows.
- **Fix.** It searches all notices.
- **Tests.** `test_rows_of_a_query_that_gives_a_warning_before_it_reaches_the_workers`.
