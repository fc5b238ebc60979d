# A date that its zone skips compared wrongly with a `timestamptz`

- **Found by** the clients tester (a model).
- **Symptom.** In Pacific/Apia, which has no 2011-12-30, that date did not equal `'2011-12-31'::timestamptz`, although its cast does.
- **Cause.** A literal is converted to the type of the column that it is compared with, if that loses nothing. That assumed that no two dates start at one instant.
- **Fix.** The literal stays a `timestamptz` if the previous day starts at the same instant.
- **Test.** `date_that_its_zone_skips` in `tests/sql/test_rare_queries.py`.
