# Expression kernels

## Problem

Queries that share a scan each evaluate their own filters and projections on every batch, so a nanosecond in a kernel
is paid up to 32 times a row. Decimal division, `to_char`, regular expression groups and lists of rows took 3 to 21 times
DuckDB's CPU time.

## Single kernels

Nanoseconds a row from `crates/expr/examples/kernels.rs`, on one AVX-512 core of a loaded machine. Widening an integer, which
only reads and writes, takes 0.11, and 0.18 with 16-byte output. Those are the practical rooflines of one pass.

| Expression | Before | After | Change |
|---|---|---|---|
| integer `<>` literal | 0.28 | 0.07 | A sign mask instead of multiplications |
| decimal `<`, short text `=` | 0.59 | 0.17, 0.13 | Two words instead of one `i128`, which never vectorizes |
| timestamp `BETWEEN` | 0.35 | 0.28 | |
| integer `IN` 40 literals | 1.84 | 0.52-0.60 | A bitmap of the values, or of their hashes |
| short text `IN` 3 literals | 1.75 | 0.39 | |
| `AND` with a fallible second term | 2.39 | 0.42 | All rows are evaluated, and selected only after an error |
| `CASE` with NULL; of integers; of text | 1.29; 1.47; 3.54 | 0.21; 0.30; 0.62 | The buffer is reused, or blended by mask |
| integer `+`; integer `/` | 0.69; 1.86 | 0.11; 0.21 | A range test; division in floats |
| `price * (1 - price)` | 2.59 | 0.81 | 64-bit words if the batch fits them |
| decimal `/` literal; `/` quotient | 44; 141 | 3.8; 8.8 | See below |
| timestamp `+` day; `+` month | 2.04; 30.7 | 0.15; 2.2 | |
| `extract(hour)` as an integer | 2.17 | 0.77 | Still three passes |
| `date_trunc` to hour; to month | 1.06; 0.91 | 0.63; 0.94 | |
| `to_char` | 140 | 53 | The template is parsed once |
| Keeping 85% of three columns | 1.95 | 0.59 | AVX-512 compression |

## Decimal division

PostgreSQL rounds each quotient at its own digit, which needs the leading digits of both operands.

| Option | By a literal | By a quotient |
|---|---|---|
| General code with 256-bit integers | 44 | 141 |
| Scalar: a float estimate, corrected by a wrapping remainder | 17 | 60 |
| The same in vector operations only, for quotients of 69 bits | 3.3 | 60 |
| With a second correction, and without the batch's common trailing zeros | 3.8 | 8.8 |

The last was chosen. The scalar form remains for operands of more than 43 and 36 bits.

## Whole queries

CPU seconds of features in `tools/bench/features.sql`, each from the named change.

| Feature | Before | After | Change |
|---|---|---|---|
| `row_in_list` | 2.8 | 0.18 | A hash lookup. Rows with a NULL field evaluate the original `OR`, which keeps three-valued logic. |
| `pattern_join` | 2.9 | 0.03 | Rows are grouped by pattern. A larger cache would only move the cliff. |
| `capture_group` | 0.77 | 0.47 | A group between parts of fixed length needs no second search. |
| `capture_group` | 0.47 | 0.20 | One call for each distinct view |
| `to_char_grouping` | 1.9 | 0.56 | One call for each distinct period |

## What failed

- Compression was 2 to 3 times slower than Arrow's list of rows when 10% were kept. It is used from a third.
- The exact bit test for an overflowing sum kept its loop at 0.8 ns.
- Forcing the inlining of a row's getters gained nothing.
- Replacing Arrow's `cmp`, `zip` and `interleave` did not shrink the worker, which still links them. The first two were restored.
