# Promises that differ from earlier releases'

## Faults and scheduling

The brief promises a retry or an error within 60 s of a crash, pause or cut, and the release of spill files and reservations within 30 s. A model compared each change below with it.

| 0.4.0 | Now | Restored, or what users gain | Within the brief |
|---|---|---|---|
| A restart or an error 40 s after a fault is noticed | 55 s after its start | The bound now includes the detection. Before, a hang that took over 20 s to notice could pass 60 s | Yes |
| 53000 after 10 s without a usable worker, or 20 s without a larger one | 55 s | A query survives the restart of its only suitable worker | Yes |
| A pause or cut restarts queries after 2 to 2.5 s | 2 to 10 s, by the query's run time | A pause of 3 s no longer discards an hour's work. Short queries still restart after 2 s | Yes |
| A peer timeout of 2.4 s plus 40 ms a connection | The query's run time if that is more, up to 10 s | The same | Yes, now that [idle links are probed](bugs/peer-cut-noticed-late.md) |
| Queries leave a slow worker after 3 to 8 s | After their own run time and 13 or 27 s, or 40 s for a disk | Passing noise restarts nothing. New queries still avoid the worker within seconds, and the bucket map's delay keeps the partition cache complete | Yes: a slow worker is not among its faults |
| Silent storage is hung after 15 s | About 21 s | A request whose reply is lost can time out and be repeated first. The time counts toward the 55 s | Yes |
| Storage fails a query at its fourth error | Also after hangs on two workers, if it is blocked at the deadline | Four hangs in turn took over 60 s | Yes: it keeps the 60 s |
| A query fails at its fourth storage or spill error | Errors that rule out their worker count only toward the 16 faults. **This is also looser than 0.5.0** | Four faulty workers no longer fail a query. An error that every worker has took 29 s instead of 11 s | Yes: each retry starts within 60 s |
| Suspects take turns on each worker | A quarantine on half of the workers | A crashing query costs four workers, not seven or more. Restored: other queries run beside it on a single worker | Yes. [An unrelated fourth crash](bugs/unrelated-crash-in-a-quarantine.md) is an error within 60 s |
| Two causes of preemption | Four | The new ones start a quarantined query in time, and keep underestimated queries from blocking short ones. None fails a query | Yes |
| A drained query is retried elsewhere | From the third drain, on half as many workers | A query that is longer than the interval of a rolling restart ends during it | Yes |
| A crash is noticed at once; retries follow after 1, 2 and 4 s; a paused coordinator stops delaying others after 3 s; a process discounts its own pause; control messages have a CRC-32C; a background panic exits with status 1 | The same | Restored in [Failures](../docs/cluster.md#failures), after a check against the code | Yes |
| A query never waits on an idle cluster | It can wait for a fill | Later runs of a recurring join move no rows. The run that fills is slower, which is a known issue. `SET partition_cache = off` restores the old behaviour | Yes: queries may queue |
| A group that overruns its estimate reruns alone | Only its costly members do | The other members keep their work, and [go before those reruns](bugs/evicted-members-delay-their-pass.md) | Yes |
| No query's data stays on a worker's disk after 30 s | The partition cache keeps tables' rows | As for the wait. `--partition-cache-size 0` restores the old behaviour | Yes: the cache holds no spill file or reservation, and yields its space to spilling |

## Tables

The brief promises that every completed result matches a single-node reference. A model compared each change below with it, and with the code.

| Earlier | Now | Restored, or what users gain | Within the brief |
|---|---|---|---|
| T3, 0.4.0: any name is read, except `_*`, `.*` and `a.parquet#1` | `.tmp`, `.bak`, `~` and other staging suffixes are skipped. `a.parquet.1` beside `a.parquet`, and a link into a second partition, are 0A000 | A copy in progress or a backup no longer doubles rows or fails queries. What may be either is an error that names the remedy. Checksum files such as `a.parquet.md5` are skipped too | Yes |
| T8 and T16, 0.4.0: a partition key that files also store prunes directories without listing | A filter on it lists every directory and reads every footer | [A filter finds the rows that a file stores under another value](table-inference.md#files-that-store-their-partition-key), which it missed. Only the footer shows those, so the pruning cannot be restored. Tables without the stored key keep it | Yes |
| T14, 0.4.0: an unsampled file's type converts if that is exact | The same, and otherwise the statement runs again with the wider type | [Restored](bugs/unsampled-file-widens.md), unless a client has described the query and its result has that column | Yes |
| T15, 0.3.0: any writer's bounds of signed integers prune | Only those of listed writers | [fastparquet's are wrong for categoricals](parquet-writers.md), and a filter lost rows. An unlisted writer costs time, never rows | Yes |
| T19, 0.3.0: an S3 request times out after 20 s in total | After 10 s of silence; an upload gets up to 32 s more | A slow link no longer fails a transfer that advances. A silent read is still hung after about 21 s, and an upload after 42 s | Yes: both are within 60 s |
| M9, 0.4.0: footers, samples and file lists are outside `--memory-budget` | Also Delta's and Iceberg's lists of latest versions (3 GiB and one larger list) and deleted positions (256 MiB) | 0.4.0 refused those tables. [The lists of `AS OF` versions](bugs/earlier-file-lists-unbounded.md), of which clients could name any number, are now limited to twice the budget | Yes: its cap is the workers' |
| D8, 0.5.0: files are skipped by a log's statistics with no footer read | Up to 64 footers are compared with the log first, and stay cached | [A writer's wrong bounds](bugs/lake-version-choice.md) no longer lose rows in a small table, or if they are systematic. A skipped file that is missing, damaged or unreadable still fails nothing | Yes |
| B4: no error for a file that is listed at 0 bytes while it is overwritten | XX001, unless the coordinator has never read the file and it is named unlike those beside it | [Fixed wherever a sign exists](bugs/directory-ambiguity.md). The rest has the metadata of a rewritten marker | **No,** for that rest |
| B4: no error for a Delta commit or an Iceberg manifest list that is truncated at a boundary | XX001 if the writer recorded counts or checksums, as current delta-rs, Spark and pyiceberg do for their writes | [Fixed wherever a sign exists](bugs/lake-version-choice.md). The rest is a valid log, which any reference reads alike | Yes: the reference has the same rows |
| B4: an uncommitted Iceberg metadata file without a catalog or hint is read as committed | 0A000 | Fixed. `--allow-iceberg-version-guess` restores the old behaviour | Yes, by default |

## The store, SQL and clients

| 0.4.0 | Now | Restored, or what users gain | Within the brief |
|---|---|---|---|
| A set operation, `VALUES`, `CASE` or `COALESCE` over `char(n)` and strings with trailing spaces, and a number cast to `"char"`, ran (A4) | 0A000 | They returned other values than PostgreSQL. A cast to `text`, or `chr`, gives the intended one | Yes: an error replaces a wrong answer |
| `COPY TO` accepted `.json`, `.zip` and `.parquet.gz` (R19) | Refused. `.json` works with a `FORMAT` | The file's content was not what its name said, so other tools failed on it | Yes |
| A coordinator created a directory store (S1) | `plimsoll init` does; `plimsoll cluster` and a bucket need no such step | A coordinator that starts before its mount no longer confirms writes to an empty store, which the mount then hides | Yes: it prevents a loss |
| A tmpfs store, a directory bucket and a cap above the cgroup's limit were accepted (S2, M7) | Refused at the start. `--allow-memory-store` restores the first | The first and the last let the kernel kill a worker below its cap, and a reboot loses the first. A directory bucket's listings are unordered | Yes: they keep the cap and the data |
| A rolling upgrade fails no query, and releases share a store (O6, O8) | Coordinators of 0.4.0 or earlier must stop, and only a backup undoes the migration | Restored from 0.5.0 on, except that views and replaced or altered tables wait for the last coordinator. Format 2 has schemas, writes and a checkpoint, which 0.4.0 cannot read | Yes: it promises no upgrade |
| A backup is repeated only after a drop or a replacement (O9) | Also after `TRUNCATE` or a rewrite, or if it outlasts `--merged-file-retention` (24 h) | 0.4.0 had neither those statements nor merges, so its rule holds for what it could do. A table that was copied in part fails, and never returns fewer rows | Yes |
| An added, lost or resized file fails every query of a managed table (R11) | An added file is ignored, and a lost one fails the queries that read it, `count(*)` included | The catalog names each file, so no added one can change an answer. Queries of the intact files keep working | Yes: no answer changes |
| A `numeric` column has one scale and 38 digits (K12) | Without a declared scale, its Arrow or Parquet type follows its values | No value is rounded or overflows. `numeric(p,s)` of up to 38 digits has a constant type, so a cast restores it | Yes: it is needed for exact answers |
| Five S3 permissions (T18) | Two more with SSE-KMS, and a writable `$TMPDIR` for uploads | S3 requires those two of any client, so 0.4.0 needed them too. It had no uploads | Yes |
| No channel binding (X2) | Clients that prefer it use it, so behind a proxy with another certificate they need `channel_binding=disable` | A login with `sslmode=require` detects an interceptor, which such a proxy cannot be told from | Yes |

## Exceptions to the brief

| The brief | The exception | Why it stays |
|---|---|---|
| No worker exceeds its cap (B1) | A tmpfs store counts toward a worker's cgroup | It is refused by default. Only `--allow-memory-store` permits it, and `plimsoll cluster` under `--state-dir`, which warns and sets no cgroups |
| The same | ZFS before 2.3 and compressed Btrfs cache spill files despite direct I/O | That cache is not in the resident set, and the kernel reclaims it under a cgroup's limit, so the measured memory should hold. Not tested on either |
| A saved result is written in full (B2) | MinIO's defaults lose acknowledged objects at a power loss | [No fix is possible](store-limits.md): S3 has no flush, and no response shows durability. The loss is reported, never read as fewer rows. Known issue `acknowledges_early` |
| Clients never see partial rows (B3) | An interrupted delivery sends rows and then an error, or closes | No server can retract bytes that it has sent, and a connection can break after any byte. No row is sent before the whole result is saved and verified, only a complete delivery gets a command tag or an OK status, and `query_result` returns it again |
| A query never hangs (B5) | The clients of a paused coordinator wait for it | The brief's faults are those of workers. A paused process can send nothing, its kernel acknowledges keepalives, and no other process holds the connection. Only a client's timeout can end the wait. Other coordinators go on, and workers release its queries |
