# Slow shapes of one table

## Problem

Several everyday shapes took 2 to 5 times DuckDB's CPU time. [Joins on inequalities](inequality-joins.md) have their own entry, which also describes the machine and its noise.

## Changes

These were measured on 1ca152b. Its changes of the aggregation (totals without keys, unvalidated group keys, padded operands) were not ported with the others.

CPU milliseconds, best of two, on 6 or 8 million rows; 3 million for `datediff`, and 500,000 for JSON.

| Change | Query | Before | After | DuckDB |
|---|---|---|---|---|
| A `LIMIT` scans its first key first | `c_star_top`, written as `IN` | 432 | 419 | 154 |
| Also: a scan loads no page of an output column until a row passes, and a Bloom filter keeps 4 KiB | `c_star_top` | 546 | 111 | 184 |
| That scan by itself | `SELECT *` with a rare predicate | 276 | 120 | 801 |
| Each grouping set merges its smallest superset | `x_rollup` | 820 | 397 | 481 |
| Without keys, each batch is reduced to a row | `c_many_sums`; `c_avg_bigint` | 132; 97 | 60; 43 | 26; 81 |
| UTF-8 is validated for a whole segment, and not again for group keys | `c_distinct_phrase`; `c_top_phrases` | 412; 368 | 365; 320 | 182; 235 |
| Integer arguments of `DISTINCT` share a column | `c_three_distinct` | 1,214 | 1,107 | 709 |
| Padded operand columns, and no select in `find_bit_positions` | `g_stddev`; `g9_corr` | 266; 641 | 235; 560 | 135; 409 |
| A constant unit is parsed once | `datediff` in days | 227 | 121 | 76 |
| `@>` scans once, and strings are skipped by words | `@>` | 345 | 267 | 198 |
| A chain of `->` builds no `jsonb` in between | Three steps | 1,262 | 287 | 326 |

The gains of about a tenth are within the noise. A window with one hot partition now gets buckets; the machine had no idle cores on which to time that.

## Wrong guesses, and what is left

- I expected the run-time filter to suffice for a `LIMIT`. But it was folded to 32 bits a key and passed 1,362 rows, and the scan decompressed every
  page of over 4 MiB to measure its strings before it filtered.
- The rewrite of `->` did nothing in the expression binder, which does not see an argument's own call. It is in the simplifier.
- TPC-H at scale factor 1 took 5% more CPU time than at edab888 before these changes, best of five: query 1 16%, query 4 17%, queries 5 and 8 2%, and query 2 less. Query 4 has the
  same plan; its join holds 1.1 MiB instead of 0.4, and zeroing pages is 2.6% of its profile. I found no further cause.
- The changes leave the geometric means over DuckDB as they were: 0.71 for TPC-H, and 0.82 and 0.83 for TPC-DS, measured without the grouping sets.
- `sum` and `stddev` of a `numeric` quotient take 4.5 and 7 times as long as DuckDB's floats. The exact arithmetic is the largest part.
- `min` and `max` of a whole table do not use the footers (11 times), and keys that are functions of another key are still grouped by (2 times).
- Pages are validated with the standard library's UTF-8 check.

## Queries written afterwards

Eleven further queries of these kinds, on TPC-H's tables, went from 0.71 of DuckDB's CPU time to 0.54. `ROLLUP`, `CUBE` and a `LIMIT` gained 2.2 to 2.7 times, and three
`count(DISTINCT)` nothing (2.0). `EXISTS` with an inequality on a unique key lost: 280 to 395 ms, for a needless grouping.
