# Merging small files

## Problem

Each `INSERT` outside a transaction leaves a file, which every later query opens. The target is that 10,000 of them scan within 1.2 times one write.

## Decisions

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| Who starts a merge | The coordinator that appended | Every coordinator, for every table: they would repeat each other's work, and one on a half-restored store would commit |
| Conflicts | A transaction compares a fingerprint, the sum of the hashes of the keys that writes have added. A merged file inherits that of its sources | Comparing the files, as before: a lone session's `TRUNCATE` would fail with 40001 because of a merge |
| Backups | Replaced files stay for 24 hours, or until the table is truncated or dropped | Deleting them after the orphan timeout: a slow copy of a table that is only appended to would be incomplete |
| Which files | At least 8 below 16 MiB, each of which doubles unless it is below 64 KiB | All small ones: the largest would be rewritten in every pass |

## Result

Four clients made 10,000 `INSERT`s of 100 rows, and one `INSERT ... SELECT` then copied the table. There were two workers, on a machine of 32 cores at a load of 100. Each figure is the median of 40 alternating queries, in one run.

| Query | 10,000 inserts, ms | One write, ms | Ratio |
|---|---|---|---|
| Aggregates of all three columns | 73.7 | 72.1 | 1.02 |
| `count(*)` | 20.4 | 17.1 | 1.19 |

The scan without merges was not measured. `count(*)` lists each of the table's directories, so that it notices a lost file. With the retained files, the two tables took 129 MB.

The inserts took 445 s, and 486 s in an earlier run. Each is two commits of the catalog, which a coordinator makes one at a time. That is probably the limit, and a group commit the remedy.
