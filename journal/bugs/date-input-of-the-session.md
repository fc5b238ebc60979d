# `'today'` without a cast, and `DateStyle = 'ISO, YMD'`, were refused

- **Found by** earlier testers (models).
- **Symptom.** `day < 'today'` failed with 22007. A client with another field order than MDY could not connect.
- **Cause.** Relative times were a rewrite of the syntax of casts, and the parser of dates had one order.
- **Fix.** The binder, which types every quoted literal, has the clock and the order. For a text value, the order becomes an argument in the plan.
- **Views** are planned for each reader, so their quoted dates are always read as MDY, and `CREATE VIEW` refuses one that its session would read differently.
- **Failed attempt.** The first fix refused a view if any string in its text looked like such a date. The SQL tester (a model) showed that it missed `'{03/01/2024}'`, and
  refused the text `'1.2.3'`. Only the binder knows which literals are dates.
- **Open.** `today` and `now` in a `text` value. The clock would have to be in every plan that casts text to a time, and no two of those could then share a pass.
- **Tests.** `test_relative_time_needs_no_cast` and the tests of `DateStyle` and views after it, in `tests/sql/test_postgres_values.py`.
