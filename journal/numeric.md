# A scale for each `numeric` value

Keys, aggregates and storage are in [numeric-keys-and-storage.md](numeric-keys-and-storage.md).

## Problem

PostgreSQL rounds a quotient at a digit that depends on its operands' scales, and each value has its own scale. edab888 had one scale for a
column, and guessed a value's own from how it was computed (`VariableScale`). That was the third such attempt.
`round(fee / 7 * n / 8, 2)` was a cent off in 895 of 140,000 rows, and `power` gave a float.

## Decisions

The alternatives in this section were judged by reading, and not built.

**Arrow type: a struct around one `BinaryView`.** Arrays describe themselves, Arrow's `take`, `filter` and `concat` work, and a forgotten case is an error.

| Alternative | Why not |
|---|---|
| `BinaryView` arrays, with another type only in the plan | A forgotten case treats 1.0 and 1.00 as different `bytea`s, silently |
| `Binary` with offsets | `take` copies the bytes, which the accounting of joins does not expect |
| `Decimal256` | 76 digits, and no room for a scale |

**Encoding: an order-preserving key, then the scale.** Base-100 digits would need 14 bytes for a quotient of 20 digits, and a view holds 12.
A 13-bit sign and exponent, a 67-bit mantissa and a 16-bit scale fit exactly. The 13 bits set the limit of 2,000 digits on each side of the point.

**Value: an `i128` first, then `num-bigint`.** The worker already links that library. `dashu` would spare the 128-bit paths, but add a second one.

**Typing: a decimal only if the types prove that 38 digits suffice.** Nothing overflows falsely, and no query is retried. The first plan had one per-value
type. It lost the scale of `round(a / b, 2)`, which exports need, so the type now has an optional static scale.

## Differences that the comparison with PostgreSQL 15 found

210,000 random calls of 21 expressions, biased toward powers of ten and ties, were compared as text.

| Case | Differing | Cause | Outcome |
|---|---|---|---|
| `power` with a fractional exponent | 44 of 10,000 | The scale follows from an 8-digit logarithm. A precise estimate gives `power(10000, -0.25)` one digit more | Fixed |
| `ln` and `log` near e^10 | 20 of 30,000 | The scale follows from two digits in base 10,000 | Fixed |
| `exp(-1e-8)`, `power(1 - 1e-20, 7.5)` and the like | 46 of 20,000 | The exact result is very near a tie. In the two cases that were checked, PostgreSQL misrounds | Documented |

## Kernel times

Nanoseconds for each row, from `examples/kernels.rs`. The machine had a load of 30 to 90 on 32 cores, and repeated runs differ by up to 30%.

| Expression | Before | First version | Final |
|---|---|---|---|
| `decimal * (1 - decimal)` | 1.0 | 0.8 | 0.8 |
| `decimal / integer` | 23 | 42 | 30 |
| `decimal / quotient`, both divisions | 41 | 159 | 101 |
| `abs(decimal)` | | 26 | 2.1 |
| Float to `numeric` | | 246 | 88 |
| `CASE ... price ELSE 0` | 0.7 | 5.6 | 5.7 |
| Cast to per-value, and an addition | | 23 | 24 |

The first version divided in `i256`, ran `abs` through the row interface, and formatted floats as text. The final one divides in 128 bits or from a float's estimate,
and rounds a float's mantissa with integers. Compiling the row loop for AVX2 and BMI2 gained nothing measurable (25 ns against 24) for 77 KB, and was dropped.

## Query times

Milliseconds for 4 million rows on one worker, the best of five, on the same loaded machine. `p`, `d` and `x` are `numeric(15,2)`, `q` is an integer and `f` a float.

| Aggregate | edab888 | Now |
|---|---|---|
| `sum(p * (1 - d) * (1 + x))` | 40 | 41 |
| `sum(CASE WHEN q > 25 THEN p ELSE 0 END)` | 35 | 35 |
| `sum(round(p / q, 2))` | 1,508 | 214 |
| `sum(round(p / 7 * q / 8, 2))` | 3,278 | 575 |
| `sum((p / q) * (p / 7))` | 3,220 | 1,270 |
| `sum(round(f::numeric, 2))` | 1,308 | 365 |
| `sum(sqrt(p))` | 1,416 | 376 |
| `sum(p / q)` | 130 | 181 |
| `count(*) FILTER (WHERE coalesce(p, 0) > 5)` | 31 | 60 |
| `max(p * (1 - d) * (1 + x))` | 39 | 80 |
| `sum(coalesce(p, 0) * q)` | 39 | 160 |
| `sum(p ^ 2)` | 31 | 458 |

The last five are slower. Three were then fixed, each by one change. These times are for `numeric(10,2)`, on two threads:

| Aggregate | Change | Before | After |
|---|---|---|---|
| `sum(coalesce(p, 0) * q)` | `separate_scale` also splits `+`, `-` and `*` into a decimal and a scale | 212 | 46 |
| `count(*) FILTER (WHERE coalesce(p, 0) > 5)` | A comparison reads only that decimal | 89 | 58 |
| `sum(p ^ 2)` | A product, which is padded to 16 decimals after it is summed | 458 | 46 |

A grouped `sum(CASE WHEN d > 14400 THEN p ELSE 0 END)` already summed decimals: it takes 67 to 72 ms, and 67 to 73 with `ELSE 0.00`.
