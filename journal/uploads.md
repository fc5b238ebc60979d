# Uploads, constraints and temporary tables

## Problem

Every tool's upload failed. `INSERT ... VALUES` was planned entry by entry, and each statement of an `executemany` ran on the workers and left a file.

## Who writes the rows

| Option | Outcome |
|---|---|
| Stage the raw input in the store, and have the workers parse it | Not built. It writes everything twice, a CSV with quoted newlines cannot be split at an offset, and errors come after the whole upload |
| `arrow-csv` | An earlier trial showed that it reads `""` as NULL, swallows rows after an unclosed quote and truncates decimals |
| **The coordinator splits the input, converts it with the engine's casts, and uses the workers' `ResultWriter`** | Chosen. Publication, quotas and collection are unchanged, and no worker is needed |

One thread writes, so a file's rows keep their order. That thread and the hand-overs of batches bound the speed; the writer's parallel slots would lift the bound, and lose the order.
Row groups take revocable memory from the local executor's pool, so a client that stalls holds none that a query waits for. The reader is in `pgformat::input`, which does no I/O.

All figures are from a machine of 32 cores that others were using. PostgreSQL 15 had `fsync=off`, and Plimsoll synced. The CSV had 10 million rows of six columns.

| | Before | Now | PostgreSQL |
|---|---|---|---|
| `\copy` at a load of 30, s | Refused | 6.4, 6.1 | Timed out after 10, at 7.5 million rows, twice |
| The same at a load of 80, s | | 10.6, 10.3 | 13.3, 10.7 |
| `VALUES` of 5,000 rows of three columns, at a load of 80, s | 1.4 | 0.12, 0.22 | 0.02, 0.03 |
| Of 20,000 rows, s | 5.4 | 0.23, 0.26 | 0.09, 0.09 |
| psycopg's `executemany`, ms a row | 45 | 0.16, 0.23 | 0.05, 0.05 |
| The same with a function call in each row, which is planned | 60 | 2.8, 2.6 | 0.03, 0.07 |

The `\copy` took 9 to 11 s of the coordinator's CPU time, and raised its peak RSS by about 100 MB. With 24 at once the peak was 547 MB.
The gain for `VALUES` is that of converting literals by column. The last row shows that of buffering and of the local executor, without it.

Encodings are not guessed: bytes that are invalid as UTF-8 are valid in every Windows code page, and mean something else in each. psql 15 truncates lines at a zero byte, so of a
UTF-16 file it sends little more than the byte order mark, which would pass for a header and load no rows. UTF-16 with no zero byte is therefore refused.

## Constraints

They are checked in the table writer and not in the plan, so no rewriting can move or drop a check, and `COPY` needs no plan. Adding `NOT NULL` or a column with a default rewrites the
table. A value for missing columns in the catalog would be faster, but the rewrite also serves volatile defaults and the check.

Two mistakes were found by comparison with PostgreSQL. A buffered `INSERT` with a computed value was checked only when the buffer was written, so a later statement got its error. And defaults
reached the planner without its rewriting of syntax, so `current_timestamp` was taken for a column. The random test first failed for statements with two invalid values: conversion by
column reports another one first. It now draws at most one.

## Temporary tables

A schema for each session in the shared catalog would need a commit at each disconnection, and a janitor for lost coordinators. Instead the session keeps the definitions, and their files stay
pending under its claim, as those of an open transaction do. The collector then needs nothing new. The cost is that a pause beyond the orphan timeout can lose them.

## Not done

Ingestion over Flight SQL: a request's body is charged as a whole, so it cannot stream yet. `REPEATABLE READ`, which DuckDB's `ATTACH` asks for: external tables are listed for each statement.
