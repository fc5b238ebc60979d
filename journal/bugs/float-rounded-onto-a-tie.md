# `round` of a float with a digit count differed from DuckDB

- **Found by** the core tester (a model).
- **Symptom.** `round(2.675::float8, 2)` was 2.68, although that float is below 2.675. About 4% of values with three decimals differed. PostgreSQL has no such function.
- **Cause.** The product with 100 is itself rounded, and landed on the tie.
- **Fix.** At a tie, the product's rounding error decides. That rule gave DuckDB's value for 80,000 random values with up to 18 digits; `trunc` already did.
- **Test.** `test_float_with_a_digit_count_equals_duckdb` in `tests/sql/test_scalar_values.py`.
