# V21, V22: intermediate `numeric` values differed from PostgreSQL's

**Found by** the SQL tester (a model), and admitted in the docs. `'000123'::numeric::text` of a column was `123.000000000000000000` and broke a
join. `round(fee / 30 / 8 * 120, 2)` and `round(fee * power(0.5, n), 2)` were a cent off. `round(sqrt(6.25))` was 2 and `3e38 % 33` was 25.
`round(token / 1.7, 2)` and `round(x::numeric)` failed from 10^18.

**Cause.** In PostgreSQL each value has its own scale, which decides its text and where the next quotient is rounded. Here each
subexpression had a column's one scale, and roots, powers and large literals were floats.

## Options

| Option | Result |
|---|---|
| Infer a quotient's scale from its value | Chosen, in the second attempt. A declared `numeric(38,20)` looks like a quotient |
| Derive an expression for each value's scale | Rejected: a quotient's scale needs both operands, so a chain grows exponentially, and ranges stay as they were |
| A scale for each value in every column | A new physical type in pages, hash tables, sorts, Parquet and Arrow results. Not built |
| A scale for each value within a computation | The first attempt, which failed |

**Failed attempt.** Each expression got a *wide form*, an integer of any length with PostgreSQL's scale, beside the *fixed form* of its type, and each
computed column got a second column for it. The tester of the SQL fixes (a model) found five regressions, four of them silent:

- Windows, outer references and some aggregates passed on only the fixed form, so `rate * 100 = max_rate * 100` lost rows.
- For the same reason a row did not match itself by its text.
- A reused column inherited another expression's wide form, which undid a cast.
- A fallback from the wide form to the fixed one drew `random()` again.
- `power` had become `numeric`, so one small or large row failed a filter, a sort or a sum.

**Fix.** Two invariants replace the paths. A column has one value: no wide form leaves its expression. And a `numeric`'s wide form is rounded to
its fixed form wherever that exists, so it only extends the range, and needs no fallback. The scale at which the next quotient or root is rounded
comes from the operand's value and type alone: for the types that quotients have, except the commonly declared `numeric(38,18)`, it is that of a quotient of the same magnitude. `sqrt`, `ln` and `log` of a `numeric`
are `numeric`. `power` is a float again, whose exact digits only rounding and casts read.

Of 50,000 fees, `round(fee / 30 / 8 * 120, 2)` differed from PostgreSQL for 16,554 in 73f8706. It now differs for one, directly or through a subquery: 0.01, whose
quotient needs over 20 decimals.

**Cost.** CPU nanoseconds a row for the `sum` of each, over a million rows on one thread of a loaded machine, measured on the first attempt:

| | `a / b` | `round(a / b, 2)` | `a / b * 3` | `sqrt(a)` | `ln(a)` | `power(1.05, b)` | `power(1.05, b / 12.0)` |
|---|---|---|---|---|---|---|---|
| Before | 63 | 107 | 77 | 23 | 27 | 66 | 184 |
| After | 70 | 682 | 719 | 940 | 4,799 | 800 | 9,393 |

A division with an operand of such a type is no longer vectorized. `fee::numeric(38,20) / 7` has about 16 significant digits, where 73f8706 and
PostgreSQL have 20 decimals.

## Regressions that are still open

The tester of the second attempt (a model) found three queries that 73f8706 answers as PostgreSQL does:

- `round(tokens * price / 7, 18)`, of `numeric(38,18)` and `numeric(12,2)`, ends in `400` instead of `429`. The exact product counts as a quotient.
- `avg(x) = sum(x) / count(x)` is false for most groups of quotients, because only the division infers a scale.
- `code::numeric::text` does not join the text of a column that holds `code::numeric`.

The fix was kept, because the old errors were whole cents and failed joins with text keys. Inferring only for a quotient in the same expression would make an
operand differ from its column again. Not yet tried: a column property, carried by the planner, that says whether a value is a quotient.

## What one scale for a column still prevents

- **The last result.** `a / b` is 0.00033333333333333333 (scale 20) for `1 / 3000.0` and has 19 digits before the point for
  `4e18 / 1.7`. One column of both needs 39 digits, and a smaller quotient needs more. Its type must be known before any row is read, for
  drivers and for Parquet. The same holds for `float8::numeric`. So a result from 10^18 is still an error, unless the query
  rounds or casts it, and one below 0.0001 keeps 20 decimals.
- **`exp` and `power`** stay `double precision`. `exp(-10)` already needs 20 decimals and `exp(42)` 19 digits, so `numeric` would refuse ordinary weights
  that work today.
- **Text** has its type's trailing zeros, as in 73f8706, except for a cast to `numeric` in the same expression.
- **Two cases still differ between an operand and its column:** the text of that cast, and the rounding of a power at a tie. V21 needs PostgreSQL's
  answer for the operand, and the column cannot hold it.

**Tests.** `tests/test_numeric.py` compares with PostgreSQL. `tests/test_numeric_consistency.py` compares an operand with each kind of column. The last
test of each is expected to fail, for the cases above.
