# `plimsoll sql --format parquet` failed on BC dates, years past 9999 and 24:00

- **Found by** the clients tester (a model).
- **Cause.** Arrow's parser does not read these texts.
- **Fix.** Such a year is moved by whole cycles of 400 years before parsing, and the value is moved back.
- **Test.** `test_parquet_holds_any_date_and_time` in `tests/clients/test_sql_command.py`.
