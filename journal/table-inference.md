# The table that a writer meant

## Problem

Seven ordinary inputs gave wrong rows without an error, or could not be read: a column spelled `Parcel_ID` in one file, an empty
`batch=12_tmp/`, `a.parquet._COPYING_`, a link `latest`, timestamps as partition values, a stored column with its directory's name, and
two habits of pandas. Each was treated as a kind of input. `tests/tables/test_inference.py` and `test_file_selection.py` have the variants.

## Decisions

**Letter case is resolved by the binder, and only for inferred columns.**

| Option | Why not |
|---|---|
| Fold inferred names to lower case, as Hive does | Breaks `"VendorID"`, and changes the headers of `SELECT *` and of exports |
| Ignore case for all columns | `SELECT date_trunc('month', day) AS "Day" ... GROUP BY "Day"` would group by the input column, unlike in PostgreSQL |
| A flag in Arrow's field metadata | Another side channel, which each operator of DataFusion may keep or drop |

A column keeps its first spelling, and also answers to its lower-case name and to each sampled spelling. A name survives `*`, subqueries, unions and views, so
one map from names to spellings for the whole statement needs no plumbing. Exact matches come first, also an output's in `GROUP BY`, so that queries which worked keep their meaning.

**A directory counts only if it has a row.** Inferring from sampled files alone would turn one text value among thousands of numbers into an error, although
its name is in the parent's listing. So every known name is tried, and only one that would change a type or add a key is searched for a row. An invalid value now fails at a file
with rows, and no longer while directories are pruned.

**Partition types.** Floats, decimals, times and booleans had the fault of timestamps: `max` of `9.0` and `10.0` was `9.0`. Equal numbers of decimals
give `numeric`, which prints as the directory does. `1.1` beside `1.10` stays text, since they are probably versions.

**Stored values win.** Never pruning directories by a stored column is simplest, but Polars stores every partition key in its files, so all its tables would be listed
whole. Pruning therefore stays if each sampled file's statistics equal its directory. Untrusted statistics count here, because bounds that
wrongly equal the directory's value are implausible. The limit is that a directory which is neither sampled nor selected is never examined.

**Staging names are a list.** "Anything after `.parquet`" would silently skip pandas' `a.parquet.gzip` and BigQuery's `a.parquet-000001`. An unknown
suffix is read, unless the name without it exists too: `a.parquet.1` is a second download for wget and new data for a log rotator, so it is an error.

**Symbolic links are compared by canonical path, and hard links not at all.** Comparing inode numbers was the first idea, and covers both. But some FUSE mounts
do not have unique ones, and tools replace equal files by hard links. Five of our own tests make a table larger that way.

**pandas.** A range index is computed from the row's position, which the snapshot has for each row group. `write_to_dataset` copies the whole frame's range into each
partition, so a range of another length is no column. Integers beside floats are `double precision`, as in pandas, and each value is checked by casting it back. A column
with only NULLs is DOUBLE in pandas and INT32 in DuckDB, so it has no say in the type.

**Early parquet-mr** leaves a dictionary's page header out of the chunk's size. The chunk is extended up to the next one, so that prefetched ranges do not overlap.

## What an independent test changed

**Floats become decimals through their digits.** Arrow scales by a power of ten as a float, so 2.5 became 2.4999999999999999089 in a `numeric(38,30)`.
The reverse cast restored 2.5, so the round trip did not detect it. The cost of formatting each value was not measured; only files of the other type pay it.

**Every table's columns can be named without quotes.** `CREATE TABLE AS SELECT *` copied `PARCEL_ID` as a case-sensitive name, and the outer column was bound again.
Refusing such a reference would have kept PostgreSQL's rule, but a copy would then not answer its source's queries. Recording which names were inferred would change the store's format.

**Any level of a pandas index can be a range,** as after `set_index(..., append=True)`. The first version assumed an index of one level.

## Files that store their partition key

Skipping a directory because the *sampled* files repeat their directories' values missed the rows of an unsampled file that does not. DuckDB and Polars miss them too.

| Option | Result |
|---|---|
| The directory always wins, as in Hive | Loses the times in `scanned_at=2026-03-01/` |
| Read every footer of every partitioned table | A one-partition query over 300,000 files would cost as much as a plan of all: 0.96 s instead of 0.087 s |
| **Read every footer if a sampled file stores the key** | Only those tables pay. In the others the directories define the column, and reading it from a file that contradicts them is an error, so no two answers disagree |
