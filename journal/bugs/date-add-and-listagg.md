# `date_add` of a quoted number added seconds, and `listagg` had no commas

- **Found by** the testers of the first fixes after 0.5.0 (models).
- **Symptom.** `date_add(a_date, '3')` added three seconds. `listagg(x)` had no separator, unlike in DuckDB. `hour(a_date)` failed.
- **Cause.** The macros always cast the offset to an interval, had Trino's default separator, and called `extract`, which has no hours for a date.
- **Fix.** An integer after a date counts days. `listagg(x)` has commas unless it has `WITHIN GROUP`, which Trino requires and DuckDB lacks. A date has the fields of its midnight.
  A view of 0.5.0 or earlier keeps the earlier values: a new view records that it has such a call, and the calls of any other are rewritten when it is opened.
- **Failed attempt.** The first fix refused those views, missed some, and made `date_add` another grouping key than `+`. It also let `hour($1)` take a `date`, which drops the time.
  An untyped operand of `extract` is now a `timestamptz`. The SQL tester (a model) found these.
- **Cost.** A column default with `date_add(a_date, '3')` changes its value.
- **Tests.** `test_rows_equal_those_of_duckdb` and the last tests of `tests/sql/test_dialects.py`, and `test_calls_in_a_view_keep_their_values_until_it_is_redefined`.
