# Listing, footers and splits

## Problem

A table may have 300,000 files, and a query on one partition must answer in 2 s at 20 ms a request. A flat S3 listing is
300 sequential requests, 6 s before any footer. A cached listing would miss a file added just before the query.

## Decisions

**Directories are listed on demand, once for each query.** The partition predicate is applied to a directory's name before
it is listed. Memoizing each listing freezes the file list for retries without ever building all of it.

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
