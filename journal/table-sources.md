# Table sources, and shared listings

## Problem

Every table was a directory: even a managed one was listed and then compared with the catalog, so it could have only one directory. Delta, Iceberg and the partition
cache had nothing to plug into. Each statement listed its table twice, so 31 plans over 300,000 files took over 30 s each. A replaced file failed the query.

## Decisions

**A source is opened before it takes a snapshot.** Names are resolved before predicates are known, and listing everything at that point would make a one-partition query pay for
the whole table. A snapshot is a list of interned groups of files, so filtering and comparing snapshots costs one step for each group. A `FieldId` is how files identify a
column. Iceberg's numbers and deleted rows came later: see [table-formats.md](table-formats.md).

The old snapshot listed further directories on demand, which two property tests relied on without saying so. An immutable one silently returned no rows for them, so freezing
a table again for scans that its snapshot does not cover is now an error.

**Listings are shared by directory, not by table.** Statements with different filters then share too, and none waits for a listing that it cannot use. A statement uses a listing only if it began
after the statement opened the table. Batches on S3 cover many directories, so there statements take turns.

**The confirming pass reads only change times,** for a local directory that had not changed for 2 s before it was listed. FUSE mounts invent those times, and a bucket has none, so both are
still listed twice. One pass would miss an object that moves between partitions.

**A managed file's version is cached with its footer.** The catalog has only sizes, and a restore changes times and entity tags. A version of the size alone would have needed a second way to open files
on workers. Instead a stale version fails the attempt, and reopening the table lists its directories: that finds the new version, damage (XX001), or a commit that removed the file (40001).
A first version cached the footer of a migrated file before it had checksums, and then never verified it. Such footers are no longer cached.

**A rerun keeps the logical plan.** It opens new tables rather than resetting the old ones, whose snapshots earlier plans still hold. It fails if the columns differ.

## Measurements

`python -m bench.many_files --skip-full-scan`, in seconds, one run each. Both builds ran at once, on 32 cores at a load average of 45 to 175, so only large ratios mean much.

| 300,000 files in 3,000 directories | edab888 | a34b83b |
|---|---|---|
| One partition, median of 5 | 0.075 | 0.087 |
| One plan of all files, median of 5 | 1.30 | 0.96 |
| The slowest of 31 such plans | 33.5 | 1.54 |
| The slowest one-partition query meanwhile | 7.2 | 0.96 |

The two changes to listing were not measured apart; a lone plan shows the change times, since it shares nothing. S3 was not measured.

With 3,000 partitions that are symbolic links, every query checked each link against the store, twice. Now only a directory that is listed is checked, and the links of one directory are resolved in one access.
One partition went from 0.49 to 0.20 s. Resolving each target's parent only once gave 0.18 s, in a build with less optimization.
