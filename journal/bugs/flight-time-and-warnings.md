# Flight SQL sent an invalid time, and dropped warnings

- **Found by** the clients tester (a model).
- **Symptom.** `24:00:00` arrived as an Arrow time outside the type's range, which pyarrow shows as midnight. A listing that omitted relations said nothing of it.
- **Cause.** Times were sent unchecked, and of a session's notices only the query id was read.
- **Fix.** A result with that time, at any depth, fails with 22008. The endpoint's `app_metadata` has the warnings.
- **Limit.** Flight SQL defines no field for warnings, so no driver shows them by itself.
- **Tests.** `test_end_of_a_day_is_refused_as_an_arrow_time` in `tests/clients/test_flight_sql.py`, and `test_flight_sql_reports_omitted_tables` in `tests/lake/test_rest_catalog.py`.
