# `date_add` of a quoted number added seconds, and `listagg` had no commas

- **Found by** the testers of the first fixes after 0.5.0 (models).
- **Symptom.** `date_add(a_date, '3')` added three seconds. `listagg(x)` had no separator, unlike in DuckDB. `hour(a_date)` failed.
- **Cause.** The macros always cast the offset to an interval, had Trino's default separator, and called `extract`, which has no hours for a date.
- **Fix.** An integer after a date counts days. `listagg(x)` has commas unless it has `WITHIN GROUP`, which Trino requires and DuckDB lacks. A date has the fields of its midnight.
- **Cost.** A view of 0.5.0 or earlier with such a call of `date_add` or `listagg` fails with 0A000 until it is redefined, so that its values do not change silently.
- **Tests.** `test_rows_equal_those_of_duckdb` in `tests/sql/test_dialects.py`, and `test_view_whose_call_would_change_fails_until_it_is_redefined`.
