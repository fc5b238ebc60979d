# Listing, footers and splits

## Problem

A table may have 300,000 files, and a query on one partition must answer in 2 s at 20 ms a request. A flat S3 listing is
300 sequential requests, 6 s before any footer. A cached listing would miss a file added just before the query.

## Decisions

**Directories are listed on demand, once for each query.** The partition predicate is applied to a directory's name before
it is listed. Memoizing each listing freezes the file list for retries without ever building all of it.
That froze too late: see [table-snapshots.md](table-snapshots.md), which also replaces the sample for estimates.

**The schema and the estimates come from a sample** once a table has over 32 directories a level or 256 files. The price is that a
column found only in unsampled files is unknown. That is an error and never a wrong answer, because each file's types are
checked when its splits are made. The first interface had whole-table statistics too; the planner only ever wanted those of
the pruned scan, so they were removed.

**Only the coordinator reads footers.** The first interface gave a worker a byte range of a file. Each split would have
fetched and parsed the whole footer: one more round trip on S3, time quadratic in the row groups of a file, and up to
64 MiB to account for in a 200 MB worker. A split now carries the offsets and formats of its column chunks, and the
conjuncts that statistics did not prove. The price is that a cold scan of every file is paced by one coordinator.

**Footers are walked before the parquet crate parses them.** I assumed that `catch_unwind` was enough, and 6,000 randomly
damaged files agreed. Reading the crate showed that it reserves memory for any list length that a footer claims and recurses
over the schema; both abort the process, and neither unwinds.

The first version sampled 32 directories and 256 footers of any large table. On MinIO a cold one-partition query then took
5.5 s, in one run on a heavily loaded machine. With 8 directories and 64 footers it took 1.5-3.4 s in four runs, under a
different load, so the gain is not isolated. What remains is mostly the listing of the 3,000 partitions. An equality on a
partition column could list its one prefix instead; that is not built.

## A column outside the sample

"An error and never a wrong answer" was wrong for `SELECT *`, which omitted such a column silently. Failing every query
that scans the file would break `count(*)` on tables that worked. Remembering the file for the next query would make the
schema depend on a coordinator's history. So only a scan of all known columns fails; it cannot tell `*` from a full list.

## The requests of a one-partition query

A trace of the cold query has 279 requests in 9 sequential rounds: the data directory, 3 pages of partitions, 8 sampled
directories, 64 sampled footers, the partition, its 100 footers, and its 100 column chunks. The warm one has 115 in 7. I
expected the workers to read a split's 16 files one after another, since that step took 0.45 s of 1.41 s at a load average
of 43. They already overlap. Varying the delay on shared cores gave 1.19 s at 0 ms, 1.37-1.75 s at 20 ms and
2.01 s at 100 ms, so 20 ms of latency is under 0.2 s of the total. On an idle machine it took 0.68 s, and no request was removed.
Listing only the prefix that an equality names would save 3 rounds, but a table is opened before its predicates are known.
