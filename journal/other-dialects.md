# Functions and clauses of other dialects

## Problem

34 of 89 analysts' queries ran. 82 do now. The rest need `WITH RECURSIVE` (2), `bit`, `uuid`, ranges, `count(t.*)` and an array of percentiles.

## Decisions

No operator or aggregate state was added, so everything spills and distributes as before. The alternatives were not built.

| Feature | Built from | Alternative |
|---|---|---|
| Spellings | One line of SQL each, in `sql/macros.rs` | Overloads cannot define an aggregate or a conditional |
| `approx_distinct` | `count(DISTINCT)` of the cells of a Flajolet-Martin matrix | A library's HyperLogLog depends on the order of merging |
| `approx_percentile` | The exact percentile, which already takes DuckDB's time | UDDSketch's relative error is useless for timestamps |
| `max_by` | `max` of a struct | A sort needs one worker without `GROUP BY` |
| `IGNORE NULLS` | A moving extreme of (row number, value) | A window function of its own would save one sort |
| `ASOF JOIN` | A running extreme over both sides, then an equality join | Ranges from `lead` had taken 5.7 times DuckDB's time |

Trino's `date_diff` counts complete units, and DuckDB's boundaries. It has Trino's meaning, and `datediff` the other.

## Times

Milliseconds on two threads, the best of three, on a machine with a load of 30 to 80.

| | 200,000 rows | DuckDB | 4 million rows | DuckDB |
|---|---|---|---|---|
| `try_cast`, 5% invalid | 19 | 11 | 142 | 128 |
| `approx_distinct` | 16 | 7 | 75 | 95 |
| `max_by` | 25 | 9 | 153 | 82 |
| `datediff` in months | 36 | 7 | 275 | 45 |
| `strftime` | 21 | 13 | 96 | 135 |
| `last_value IGNORE NULLS` | 58 | 35 | 774 | 456 |
| `ASOF JOIN` | 58 | 45 | 305 | 493 |
| `generate_series` of a column | 40 | 27 | 261 | 730 |

`datediff` parses its unit for each row.
