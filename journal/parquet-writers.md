# What a Parquet writer meant

## Problem

The scan believed every byte of a file. That gave wrong answers for Spark's legacy calendar (1200-06-15 became 1200-06-22), for
Arrow 5's null counts, for DuckDB's `infinity`, and for nanoseconds, which were truncated so that distinct values joined. The parquet
crate's footer parser also rejected whole files that other readers accept.

## Statistics

The first plan was a list of known bugs. To build it, several versions of each writer wrote 300,000 rows of 14 columns, and their
statistics were compared with their values.

| Writer | Wrong |
|---|---|
| DuckDB 0.7.1 | Null counts include the earlier row groups |
| Polars 0.16.16 ("Arrow2") and 0.19.19 | A null count of 0 for categoricals; in 0.19.19 also for strings |
| Polars 0.20.20 and 1.8.2 | Unsigned integers compared as signed; `z` kept as the maximum over `zz` |
| Polars 1.8.2 | Decimals merged as unsigned bytes; a NaN hides a page's minimum |
| fastparquet 2026.11 | Bounds of categoricals in the order of the categories, also for integers |
| DuckDB 1.1.3 and 2.0.1, Polars 2.2.0, pyarrow 10.0.1 | Nothing |

Issue trackers add dictionary arrays in Arrow (apache/arrow 15042 and 34106, which the experiment did not reproduce), variable-length
decimals in parquet-rs (apache/arrow-rs 10860), decimals in parquet-go (592), a negative null count in Parquet.Net (735) and integer
maximums in Arrow2 (pola-rs/polars 7842).

Nearly every writer had a bug, many have the minimum below the maximum, so that no check detects them, and old Polars and DuckDB
record no version. So the list was inverted: `writer.rs` names what is trusted. A missing entry costs only pruning. Bounds of signed
integers are trusted by default, because time ranges depend on them. The thresholds for parquet-mr and parquet-rs were not measured.

## Calendars

| Option | Outcome |
|---|---|
| Refuse files with a legacy calendar | Refuses every Spark 2 file, though few hold an old value |
| Convert everything | Spark 3.5.5 in Los Angeles stored 1850-07-01 08:00 UTC 422 seconds late. Undoing that needs the writing JVM's zone data |
| Convert dates, and timestamps in UTC; refuse other old values | Chosen |

A refused value still has a range in which it must lie. Bounds use the ends of that range, and a filter accepts the value if none of
its constants is inside. `t > '2000-01-01'` thus does not fail on a sentinel of year 1, whether or not statistics skip its page. The same
range serves infinity and nanoseconds.

Checking values would add a pass to the main job. The coordinator instead marks a chunk whose bounds are ordinary, and workers check
only the others.

The way to read a refused value is a column declaration and not a cast: a cast would work only where the optimizer can move it into the scan.

## The footer

The crate's parser fails on a mistyped field, an unknown encoding or codec, a negative null count, and row group 32,768. Rewriting the
footer before passing it on would need a Thrift writer and the type of every field. The scan already walked each footer to protect that
parser from huge lengths, so the walk now collects the fields itself, and the second pass is gone. All 223 columns of the
`apache/parquet-testing` files at hand give the same types, values and errors as before.
