# A per-value `numeric` as a key, in sums, and in files

## Problem

An unconstrained `numeric` got a scale for each value. Its encoding is an order-preserving key followed by two bytes of scale. Every operator
assumed that equal values have equal bytes, `Sum` had only a 128-bit state, and neither Parquet nor Arrow has such a type.

`tests/sql/test_random_numerics.py` compares 10,000 expressions with PostgreSQL 15 as text. edab888 cannot create its table. With that
table's widest column narrowed and `trim_scale` removed, edab888 differed or failed in 201 of 300 direct expressions, 180 of 300 through a
subquery, 248 of 300 aggregates and 240 of 300 window aggregates. Now none differs, with seeds 0 and 1.

## Keys

| Option | Verdict |
|---|---|
| Join and grouping tables compare all but the last two bytes | Not built: it adds a case to the hottest loops, in several key layouts |
| The planner replaces every key by its normal form | Sorts and exchanges would carry a second copy of the column |
| As for intervals: hashing and sorting drop the scale from the view, and the planner gives joins and groupings an equality key | Chosen |

A group shows `min` of its values, whose byte order puts the fewest decimals first. The same question arose in places that had been
order-dependent for intervals too: a window's `min` and `max`, `mode`, `percentile_disc`, `DISTINCT ON` and `INTERSECT ALL`. All now break ties by the representation.
PostgreSQL's window `min` returns the last of equal values. Copying that would make the answer depend on the order of tied rows.

Pruning compared encoded bounds as bytes, which would have skipped `rate=1.50/` for `rate = 1.5`. It now compares keys.

## Sums

The per-value state is a 128-bit decimal and its scale, plus a heap value that takes it over whenever it outgrows 38 digits. A moving sum must forget a
scale when the last term that has it leaves the frame. A count for each scale would be up to 2,000 entries of unreserved memory, so it counts only the largest, and adds the frame up again when that count reaches 0.

Two common terms became per-value although their digits are bounded. The planner keeps both on 128-bit states:

- `CASE WHEN c THEN price ELSE 0 END` has two scales. It becomes a decimal sum and a `max` of the scale.
- `price * (1 - discount) * (1 + tax)` can have over 38 digits. It becomes three sums of the product's 64-bit words.

Worker CPU in nanoseconds a row, best of three runs over 4 million rows in 4,000 groups. The machine was heavily loaded and the new build was incremental: between two series, figures moved by up to 45%.

| Expression | edab888 | Now |
|---|---|---|
| `sum(price)` | 11.7 | 11.3 |
| `avg(price)` | 10.2 | 11.8 |
| `sum(CASE ... price ELSE 0 END)` | 13.2 | 16.5 |
| The two products of TPC-H Q1, in 50 groups | 19.3 | 22.7 |
| `sum(price / weight * n)` | 828 | 178 |
| `stddev(price)` | 18.5 | 16.7 |
| `stddev(price / weight)` | 246 | 696 |
| `count(DISTINCT price / n)`, without groups | 83 | 235 |
| Moving `stddev(price)` | 1,314 | 389; 605 before the square root had a 256-bit path |
| Moving `avg(price)` | 111 | 183 |
| `rank()` by `price / weight` | 169 | 293 |

The square of a quotient has about 40 digits, so each term of its variance is encoded and decoded as a big integer. A state that squares its own terms would avoid that.

## Files and Arrow

| Option | Verdict |
|---|---|
| `decimal(38,s)` with a constant `s`, or a float | Rounds silently |
| The same, with an error for a value that does not fit | Fails on a product of two quotients |
| Always text | Exact, but `SELECT avg(x)` gives pandas strings, where it gave decimals |
| The first of `decimal128`, `decimal256` and text that holds the result | Chosen for Flight SQL. `COPY` and `plimsoll sql` skip `decimal256`, which DuckDB reads from Parquet as a float and Polars cannot read |

A result is saved before it is delivered, so the coordinator can measure it first. That costs further reads, only for results with such a column. The type depends on the
data, so a directory of daily exports can mix scales; the scan widens them to a per-value `numeric`.

Workers write a managed table as a stream, and cannot measure first. They store text, and a footer property names the column. The internal encoding would
scan faster and give usable statistics, but other tools could not read it, and it would have to be validated and never change. Filters on such a column prune nothing.

## Earlier tables

Store format 1 padded a column to one scale, and recorded how it was computed. Ignoring that marker would change the text of
a parsed value from `5` to `5.000000000000000000`, and move the digit at which a second division rounds. So the old inference survives as a conversion after the scan.

In a table that edab888 wrote, with 12 kinds of columns of 2,000 rows, every value is the same after the upgrade. The text of quotients loses its padding: that of `fee / 7` differed
from PostgreSQL's in 1,997 rows and now does in 1. Old saved results keep the padded type, since they expire.
