# V21, V22: intermediate `numeric` values differed from PostgreSQL's

**Found by** the SQL tester (a model), and admitted in the docs. `'000123'::numeric::text` of a column was `123.000000000000000000` and broke a
join. `round(fee / 30 / 8 * 120, 2)` and `round(fee * power(0.5, n), 2)` were a cent off. `round(sqrt(6.25))` was 2 and `3e38 % 33` was 25.
`round(token / 1.7, 2)` and `round(x::numeric)` failed from 10^18.

**Cause.** In PostgreSQL each value has its own scale, which decides its text and where the next quotient is rounded. Here each
subexpression had a column's one scale, and roots, powers and large literals were floats.

## Options

| Option | Result |
|---|---|
| Infer a quotient's scale from its value and type | The second attempt. A declared `numeric(38,20)` looks like a quotient |
| Derive whether an expression is a quotient, and infer its scale from its value | Chosen, in the third attempt |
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

**Second attempt.** Two invariants replace the paths. A column has one value: no wide form leaves its expression. And a `numeric`'s wide form is rounded to
its fixed form wherever that exists, so it only extends the range, and needs no fallback. The scale at which the next quotient or root is rounded
came from the operand's value and type alone: for the types that quotients have, except the commonly declared `numeric(38,18)`, it was that of a quotient of the same magnitude. `sqrt`, `ln` and `log` of a `numeric`
are `numeric`. `power` is a float again, whose exact digits only rounding and casts read.

Of 50,000 fees, `round(fee / 30 / 8 * 120, 2)` differed from PostgreSQL for 16,554 in 73f8706. It now differs for one, directly or through a subquery: 0.01, whose
quotient needs over 20 decimals.

**Cost.** CPU nanoseconds a row for the `sum` of each, over a million rows on one thread of a loaded machine, measured on the first attempt:

| | `a / b` | `round(a / b, 2)` | `a / b * 3` | `sqrt(a)` | `ln(a)` | `power(1.05, b)` | `power(1.05, b / 12.0)` |
|---|---|---|---|---|---|---|---|
| Before | 63 | 107 | 77 | 23 | 27 | 66 | 184 |
| After | 70 | 682 | 719 | 940 | 4,799 | 800 | 9,393 |

A division with a quotient as an operand is no longer vectorized.

## Third attempt: a derived property

The tester of the second attempt (a model) found three queries that 73f8706 answers as PostgreSQL does:

- `round(tokens * price / 7, 18)`, of `numeric(38,18)` and `numeric(12,2)`, ended in `400` instead of `429`. The exact product counted as a quotient.
- `avg(x) = sum(x) / count(x)` was false for most groups of quotients, because only the division inferred a scale.
- `code::numeric::text` did not join the text of a column that holds `code::numeric`.

**Fix.** `VariableScale` (`crates/expr/src/bind/variable_scale.rs`) says how a value was computed: as a quotient, by one rounding, from a float, or from text. It is
derived for each call, aggregate and window function, and travels in the metadata of the logical plan's fields, which reach every subquery, join and outer
reference. Set operations and `VALUES` unify it, and the catalog stores it for `CREATE TABLE AS`. It is not in the Arrow type, because a decimal has only a precision
and a scale, and workers do not need it.

The invariant is that **a recovered scale lies between PostgreSQL's and the type's**, which 73f8706 used. Where the value does not determine it, it is the type's.
The one exception is a value whose last digits show a rounding at 16 decimals, although PostgreSQL had four more zeros: about 1 in 10,000 of the values with scale 20.

A seeded differential ran 1,374 expressions of two to four steps over 400 rows on PostgreSQL 15 and on each build, inline and through subqueries:

| Build | Unrounded values that differ, of 382,800 | Of these, right in 73f8706 | Values rounded to cents that differ, of about 165,000 |
|---|---|---|---|
| 73f8706 | 141,459 | | 581 |
| Second attempt | 105,000 | 13,985 | 413 |
| Third attempt | 100,467 | 1 | 487 |

No value differed between an operand and a column. The one regression is in `fee / days / 7 * fee / 1048576.0`, whose product needs over 20 decimals.
The third attempt gives up some ties that the second got right, such as `round((fee / 7 + 1) * 7 / 2, 2)`. They are as in 73f8706, for the reason below.

## Why a column's values cannot give the rest

In each pair, PostgreSQL has equal values with different scales, from one expression on one table's rows. A column holds the same bits for both, so no function
of the value and the plan can match both.

| Expression | Operands | PostgreSQL's scales | What then differs |
|---|---|---|---|
| `a / b` | `22.0 / 20` and `7.7 / 7` | 16 and 20 | `1.1 / 0.3` has 16 or 20 decimals |
| `sum(a / 7)` | The same terms, with or without a 0 | 20 and 16 | The average |
| `a / 3 * n` | `1 / 3.0 * 10000` and `10000 / 3.0 * 1` | 20 and 16 | The next quotient of 3333.3333333333333333 |
| `label::numeric` | `'1.50'` and `'1.5'` | 2 and 1 | The text |

Only a scale for each value can, in every page, hash table, sort and stored table. The first attempt carried one beside the column, and lost it at boundaries.

## What one scale for a column still prevents

- **The last result.** `a / b` is 0.00033333333333333333 (scale 20) for `1 / 3000.0` and has 19 digits before the point for
  `4e18 / 1.7`. One column of both needs 39 digits, and a smaller quotient needs more. Its type must be known before any row is read, for
  drivers and for Parquet. The same holds for `float8::numeric`. So a result from 10^18 is still an error, unless the query
  rounds or casts it, and one below 0.0001 keeps 20 decimals.
- **A product** of two `numeric(38,18)` values has 36 decimals, which would leave two digits before the point. `100 * 100` and `1e-18 * 1e-18` cannot both be exact in one
  column, so it keeps 20 decimals.
- **`exp` and `power`** stay `double precision`. `exp(-10)` already needs 20 decimals and `exp(42)` 19 digits, so `numeric` would refuse ordinary weights
  that work today.
- **Text** has its type's trailing zeros, as in 73f8706, except for a value that derives from a cast of text or a float. In a column that has none.
- **Two cases still differ between an operand and its column:** the trailing zeros in the text of such a value, and the rounding of a power at a tie. V21 needs PostgreSQL's
  answer for the operand, and the column cannot hold it.

**Tests.** `tests/sql/test_numeric.py` compares with PostgreSQL. `tests/sql/test_numeric_consistency.py` compares an operand with each kind of column. The last
test of each is expected to fail, for the cases above.
