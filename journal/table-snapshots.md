# A statement's files

## Problem

Directories were listed when the scan reached them, and a missing one listed as empty. Renaming a partition under a
waiting query lost its rows without an error. With a thread that renames one file or directory back and forth, `count(*)`
of 40 rows returned 39 or 41. Estimates came from 64 files of the whole table, so a filter on one day usually matched none.

## Decisions

**One snapshot for each table, taken after predicates are pushed down.** It covers the union of the statement's scans, so
they agree, and partitions are still pruned before they are listed. A `FileList` is the part that one scan selects.
Equal directories share their entries between statements, so a long queue does not multiply the lists.

**The tree is listed until a later pass confirms an earlier one.** These simpler rules were rejected on paper:

| Rule | Fails when |
|---|---|
| A vanished directory is an error | One file moves into a directory that was already listed |
| Compare directories' change times | A bucket has none, and a table that receives files never stays unchanged |
| Accept two equal passes | Both miss a file that moves back and forth; a growing table has no two equal passes |
| Accept the second pass if it only adds files | It has a moved file twice, and `count(*)` opens neither, since the footers are cached |

So equal passes count only with equal change times, and a growing table uses the middle one of three passes. A single
directory that was read in one step needs no second pass. A file that is moved during two consecutive passes, in a bucket
or among directories that also grow, can still be missed: no listing can show that.

The price, on 3,000 partitions, in seconds before / after. The machine had a load average of 80 to 110 on 32 cores, so only
the ratios mean much. The directory had 100 files a partition, and MinIO, behind a 20 ms proxy, had 20.

| Query | Directory | MinIO |
|---|---|---|
| One partition, cold | 0.48 / 0.27 | 0.70 / 0.81; 1.39 / 1.68 in a second run |
| One partition, median of 7 warm | 0.19 / 0.08 | 0.28 / 0.44; 0.51 / 0.98 |
| `LIMIT 1`, listing everything | 0.15-0.21 / 1.7-1.8 | 0.5-0.6 / 8.8-11.0 |
| `LIMIT 1`, listing the first partitions | Not measured | 0.5-0.7 / 0.8-0.9 |

The second pass repeats the three sequential pages of partitions. The third row was not acceptable for a client's preview
of a table, so an unfiltered, unordered `LIMIT` ends the snapshot at the directory that completes its rows.

**Small partitions share requests.** Beyond 128 directories, one page without a delimiter shows how many fit in a page, and the rest are listed in such batches, in parallel.
A directory that no page covers whole is listed alone, so large or hidden subtrees cost at most a wasted page. Listing 3,000 partitions of 20 files twice went from
8.2 to 4.9 s, and from 3.8 to 0.7 CPU seconds on the coordinator. MinIO is now the limit, at 60 µs of CPU for each key. A cache of listings was rejected, because it would be stale.

**The estimate's sample grows until 16 files match.** Reading every footer would delay unselective queries, whose first
sample is already good. On 1,440 files of 180 days, a filter on one day of 480,000 rows was estimated at 1 row and planned on
one worker for 116 days, and at 1,350,000 rows for the others. All 180 are now exact and use 4 workers.

**A local version has a checksum.** The inode number differs between mounts. Size and modification time alone would accept
a different file from a tool that preserves times, and give it the old footer. The coordinator's cache therefore uses the inode
and the change time too, and a worker that sees others compares a checksum of the last 32 KiB.

**Listings do not use `object_store`'s paths.** Its local listing drops dangling links, vanished entries and names like
`batch#1`, and its S3 listing rejects a page for one odd key. Signing our own requests would have duplicated its credentials and
retries, so its HTTP client is wrapped to pass on the raw page.

**Two logs are read and the others are refused.** Spark's stream log and Databricks' markers only name whole files. The other
formats also have row deletions and column mappings. An ancestor costs one request, or eight if it is large or
forbidden. The markers' rules follow Databricks' published description; no directory written by Databricks was available to test.

**A column outside the sample is an error wherever it could change a meaning.** Besides `*`, an unqualified name could resolve
to an outer query, and `NATURAL JOIN` could lose a key. A column of Parquet's null type was suspected too, but 15 forms of
query on it all failed with the file's name.
