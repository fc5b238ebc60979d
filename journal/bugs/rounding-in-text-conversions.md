# Interval input and float output rounded differently than PostgreSQL's

**Found by** the core tester (a model), and the third row by the test for the second.

| Symptom | Cause | Fix |
|---|---|---|
| `'15.1 months'::interval` had `2 days 24:00:00` instead of `3 days` | The fraction was `15.1 - 15` in floats | Its digits are parsed by themselves |
| `3240000.25::real` was written as `3.2400003e+06` | Rust's shortest form rounds a tie up | The same number of digits is rounded to even |
| `1e23::float8` was written as `1e+23` | That is the midpoint of two floats, which PostgreSQL never writes | A midpoint gets more digits |

A float in exponent form is now formatted twice and parsed once.

**Tests.** `test_fraction_in_an_interval` and `test_float_in_exponent_form` in `tests/sql/test_postgres_values.py`.
