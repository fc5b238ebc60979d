# V21, V22: intermediate `numeric` values differed from PostgreSQL's

**Found by** the SQL tester (a model), and admitted in the docs. `'000123'::numeric::text` of a column was `123.000000000000000000` and broke a
join. `round(fee / 30 / 8 * 120, 2)` and `round(fee * power(0.5, n), 2)` were a cent off. `round(sqrt(6.25))` was 2 and `3e38 % 33` was 25.
`round(token / 1.7, 2)` and `round(x::numeric)` failed from 10^18.

**Cause.** In PostgreSQL each value has its own scale, which decides its text and where the next quotient is rounded. Here each
subexpression had a column's one scale, and roots, powers and large literals were floats.

## Options

| Option | Result |
|---|---|
| Infer a quotient's scale from its trailing zeros | Rejected: 0.5 has scale 20 as `1 / 2.0` and 1 as a literal, and a stored `numeric(38,20)` looks like a quotient |
| Derive an expression for each value's scale | Rejected: a quotient's scale needs both operands, so a chain grows exponentially, and ranges stay as they were |
| A scale for each value in every column | A new physical type in pages, hash tables, sorts, Parquet and Arrow results. Not built |
| A scale for each value within a computation | Chosen |

**Fix.** An expression whose values have other scales than its type also has a *wide form*: an integer of any length and a scale, passed as
bytes. A call uses it if its operand would be rounded, or if it makes text, so only the last result must fit a column. A single
operation on exact operands stays vectorized. A computed column gets a second column with its wide form, which is pruned unless it is read.
That carries it through subqueries, CTEs, views, joins, set operations, `VALUES`, grouping keys, `sum`, `avg`, `min` and `max`. `sqrt`, `power`, `ln` and `log` of a
`numeric` are `numeric`.

**Cost.** CPU nanoseconds a row for the `sum` of each, over a million rows on one thread of a loaded machine:

| | `a / b` | `round(a / b, 2)` | `a / b * 3` | `sqrt(a)` | `ln(a)` | `power(1.05, b)` | `power(1.05, b / 12.0)` |
|---|---|---|---|---|---|---|---|
| Before | 63 | 107 | 77 | 23 | 27 | 66 | 184 |
| After | 70 | 682 | 719 | 940 | 4,799 | 800 | 9,393 |

A `power` of a `numeric` that does not fit its column is now an error, where it was a float.

## What one scale for a column still prevents

- **The last result.** `a / b` is 0.00033333333333333333 (scale 20) for `1 / 3000.0` and has 19 digits before the point for
  `4e18 / 1.7`. One column of both needs 39 digits, and a smaller quotient needs more. Its type must be known before any row is read, for
  drivers and for Parquet. The same holds for `float8::numeric` and `power`. So a result from 10^18 is still an error, unless the query
  rounds or casts it, and one below 0.0001 keeps 20 decimals.
- **`exp`** stays `double precision`. `exp(-10)` already needs 20 decimals and `exp(42)` 19 digits, so `numeric` would refuse ordinary weights
  that work today. It has no exact ties to get wrong, apart from `exp(0)`.
- **Stored and delivered values** have their column's trailing zeros, since Parquet and Arrow have one scale.

Not impossible, but not done: outer references, keys of grouping sets and `lag`-like windows pass on
only the fixed form.

**Tests.** `tests/test_numeric.py` compares text with PostgreSQL, also for 300 random expressions. Its last test is expected to fail, for the
cases above.
