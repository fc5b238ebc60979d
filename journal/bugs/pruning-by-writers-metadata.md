# A partition value or a statistic changed an answer

**Found by** the lake tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| `(destination).country = 'DE'` found nothing in a table partitioned by `country` | `select_partition` matched a field's bare name | One lookup for pruning and reading, in which only Iceberg's fields have partition values |
| `IS NULL` found nothing in a Delta file without statistics | deltalake logs a NULL count of 0 | That count is used only beside bounds |
| A string of over 4 KiB made filters skip an Iceberg file | pyiceberg's bounds omit its row group | String and binary bounds are used only for a file of one row group |
| An identity partition's value replaced stored NULLs | `add_files` derives it from the bounds, and makes it NULL without them | Stored values take precedence. A partition prunes as "this value or NULL", and a NULL one does not prune |
| A nested partition source that a file lacks was NULL | Only top-level sources were kept | A field reads the partition's value. Reading that file's whole struct is 0A000 |
| A pandas index filled a new Delta column | Range indexes applied to all tables | Not to those with a log |
| A default of 42 declared as `numeric(12,2)` was 0.42, and a timestamp partition declared as `date` was truncated | The declaration replaced the type of the log's value | The value is cast from the log's type, and must survive the cast back |
| pyiceberg's `initial-default` in format version 2 was XX001 | The `iceberg` crate validates it as a writer would | All metadata is parsed as version 3 |

**Cost.** An Iceberg partition column is read from its files. More footers are read: for string filters on Iceberg files of several row groups, and for `IS NULL` on Delta columns without bounds,
such as Spark's booleans. None was timed.

**Public tables.** Of 334 tables from delta-kernel-rs, delta-rs and duckdb-iceberg, every one that 0.5.0 read has the same rows, but for the nested partition source above. `WHERE` differs from `FILTER` in two,
whose logs contradict their files: `parsed-stats` has bounds for a column that no file stores, and `issue_1374` has a minimum above a stored value. No rule on the log alone detects that, so [a sample of the footers is compared with it](lake-version-choice.md).

**Tests.** `tests/lake/test_logged_values.py`. `tests/lake/test_filter_agreement.py` compares `WHERE` with `FILTER` on the tables of five writing methods; all ten cases fail on 0.5.0.
