# `'today'` without a cast, and `DateStyle = 'ISO, YMD'`, were refused

- **Found by** earlier testers (models).
- **Symptom.** `day < 'today'` failed with 22007. A client with another field order than MDY could not connect.
- **Cause.** Relative times were a rewrite of the syntax of casts, and the parser of dates had one order.
- **Fix.** The binder, which types every quoted literal, has the clock and the order. For a text value, the order becomes an argument in the plan.
- **Views** are planned with the reader's settings, so another order would silently change their dates. Under such an order, a view with a literal that depends on it is refused.
- **Open.** `today` and `now` in a `text` value. The clock would have to be in every plan that casts text to a time, and no two of those could then share a pass.
- **Tests.** `test_relative_time_needs_no_cast` and the two after it, in `tests/test_postgres_values.py`.
