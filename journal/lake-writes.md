# Writing to the lake

Plimsoll read Iceberg and Delta, but could publish nothing for another engine. [docs/lake-writes.md](../docs/lake-writes.md) has the result.

## How the files reach the commit

The workers' part knows no format. `ResultSpec::data_files` has a directory and Arrow fields with ids; the plan has the stored columns and then the partition keys.
The query's ordinary result is the list of the files, with their keys and statistics. So retries, publication and message limits needed no change.
Descriptions in `ResultPart` were rejected: thousands of wide files would pass a control message's 8 MiB.

Each attempt has its own subdirectory, and the statement has one with a random suffix. The first version used only the query id. A review found that a statement
which starves during planning runs again with the same id, so the delayed cleanup of its first run could have deleted committed files. No test provokes that.

## Grouping rows by partition

| Option | Why not, or cost |
|---|---|
| An open file for each partition on each worker | Memory grows with the partitions, and files are workers times partitions. Not built |
| A hash exchange, and buffers that spill in the writer | A second spilling operator in the worker, and one large partition goes to one worker. Not built |
| **The existing range exchange and sort** | One open file and no new operator. The rows pass the disk, and one thread of each worker merges and encodes |

Equal keys go to one worker, which would serialize the usual load of one day. So the last sort key is a counter that is constant within a batch.
The query's own `ORDER BY` replaces it.

`python -m bench.lake_writes`: `scan_events` to local Delta, 4 workers of one thread and 500 MB, against DuckDB 2.0.1 with 4 threads and 2 GB. Single runs with the `edit`
profile, at a load average of 46 to 108 on 32 cores, so only the CPU times are dependable. Each cell is seconds / CPU seconds. DuckDB does not call `fsync`.

| Rows | Partitions | First version | With larger buffers and background `fsync` | DuckDB, beside the second |
|---|---|---|---|---|
| 30 million | None | 1.9 / 5.9 | 1.2 / 3.7 | 1.3 / 5.5 |
| 30 million | 180 | 4.7 / 11.8 | 3.6 / 9.9 | 3.0 / 12.3 |
| 30 million | 2,000 | 5.7 / 16.1 | 4.1 / 14.6 | 4.6 / 19.3 |
| 120 million | None | | 7.6 / 15.6 | 8.8 / 20.8 |
| 120 million | 180 | | 16.9 / 32.4 | 34.9 / 73.8 |
| 120 million | 2,000 | | 22.2 / 49.0 | 50.1 / 106.3 |

The first version handed each 32 KiB to a file thread, and synchronized on the compute thread. The two changes were not measured apart.
DuckDB's partitioned times grow faster than its rows, probably because of its memory limit. Writes to a bucket were not timed.

## Commits

Iceberg: every attempt has one snapshot id and asserts its parent, so repeating a request without an answer is safe. That request is known to have failed once another
snapshot has its sequence number. If that number has expired, or the table was renamed, the outcome is 40003 and the files stay.
The manifests are encoded here, because the `iceberg` crate's writer neither compresses nor escapes names. Delta's commit is plain JSON; the kernel writes its checkpoints.

Refusing every transaction block would exclude drivers that begin one by default. So the one write of a transaction is kept as a future, which `COMMIT` polls and `ROLLBACK` drops.

## What other engines showed

- Spark 3.5.10 with Iceberg 1.10.2 was run once, by hand. It read every type but `time`, and every transform with a filter on each column, and appended. It could not load a
  replaced table whose former partition column had a new id. So a column now keeps the id of its name, even with another type, as in Java.
- SeaweedFS 4.18 confirms two simultaneous commits and keeps one: pyiceberg alone lost 1 of 54. The tests send it one request at a time. Its first write waits 15 s.
- The Iceberg and Delta extensions on PyPI are for DuckDB 1.5.5, so 2.0.1 reads only the data files.
- deltalake prunes a row group with NaN for `x > 100` by Parquet's own bounds. The log omits that column's bounds.

## Reading by the specifications

pyiceberg subtracts a deleted duplicate once from `total-data-files`, which looked like a truncated manifest list. Trusting every snapshot whose parent has expired would have
weakened that check. Instead the excess must be explained: by the snapshot's own deleted entries, or by its parent's excess, which the metadata log finds if the parent has expired.

## Next

- `COPY TO` one file still encodes on the coordinator. Workers could save Parquet parts as the result, and the coordinator join their row groups through `ParquetFooter`.
  About 50 test files, many of them fault tests, use that statement, and `query_result` must still read its result.
- A directory in a bucket cannot appear at one instant, and is refused.
- A write uses as many workers as its query's last stage, so a medium one on a large cluster has small files. `narrow_result` and the sort's width should know the target size.
- With several threads a worker, a partitioned write encodes on one. The merge could hand whole row groups to others.
- Iceberg format version 3, merging manifests, `COPY FROM`, and grants on a catalog's tables in place of the owner property.
