# Variances and `sum(real)` are `double precision`

**Found by** the review of the documented differences (a model).

## Variances

**Symptom.** `round(var_samp(n))` of 1 to 5 was 2, where PostgreSQL rounds its `numeric` 2.5 to 3. `round(stddev_pop(fee), 2)` could be a cent off.

**No `numeric` type can replace the float.** PostgreSQL has at least 16 significant digits, and the variance of a `bigint` can have 39 before the point. Narrow arguments
fit, but ordinary uses of the result then fail. For 5 million integers below a million, these work as floats, and give 22003 with a cast to such a type:

| Expression | Type of the aggregate |
|---|---|
| `var_samp(n * 1000000::bigint)` | `numeric(38,16)` |
| `var_samp(n) * count(*) * 100` | `numeric(38,19)` |
| `power(stddev(n), 4)` | `numeric(38,20)` |

That is how [V21's first attempt](V21-numeric-intermediates.md) failed for `power`.

**Fix.** The type stays. The float is the one nearest to the exact result, now also for a standard deviation, so its shortest digits are the result wherever that
is short, as a tie is. Rounding, exact casts and `to_char`, which the SQL tester (a model) found missing, read those digits, as they do a power's. The column is marked by a `VariableScale`, so that holds through subqueries and tables too.

**Cost.** For 5 million rows on two workers of a loaded machine, `round(n / s, 2)` with a standard deviation `s` took 1.6 s instead of 0.1 s, and `stddev` as a window function 1.6 s instead of 0.6 s.

The SQL tester (a model) reported that as a regression: `floor(v / s)` of 3 million rows takes 3.5 s instead of 0.1 s. It stays, because the float division is wrong at
boundaries: 3.3 over a deviation of 1.1 has the floor 2. `stddev(v)::float8` takes 0.1 s. Using floats away from a boundary needs an error bound for each operation, and was not tried.

**Open.** The type, the text, the last digits, which PostgreSQL rounds at the scale of a quotient, and a tie after a `UNION`, another aggregate or a column of arithmetic on the result.

## `sum(real)`

PostgreSQL rounds to `real` after each row, so its value depends on their order: 16777216, 1 and 1 sum to 16777216, and in reverse to 16777218. No engine whose
answer is independent of the plan can match that.

**Failed attempt.** Rounding the exact sum to `real` matched PostgreSQL's type, and its value for two rows. But larger sums then matched no reference:
`tests/execution/test_value_boundaries.py` got 111679840 for DuckDB's exact 111679836. It was undone. `sum(x)::real` gives that result.

**Tests.** `test_variance_of_exact_numbers_is_rounded_as_a_numeric` in `tests/sql/test_postgres_values.py`, and `tests/known_bugs/test_value_differences.py` for the rest.
