# Delta and Iceberg

## Problem

Both formats were refused, and most large tables are in one of them. Their libraries would add megabytes to a worker, whose code counts against its cap, and have
their own storage clients, without our timeouts or checks of locations. A table can have a million files and a commit every few seconds.

## Decisions

**The coordinator resolves deleted rows, and a split carries its own.** A worker that read the vector itself would save the coordinator a request for each file, but
an Iceberg position file can name every file of a partition, so each split would scan it again. A Roaring bitmap of any 2^19 rows is under 73 KiB, so a
part of a row group is halved until its bitmap fits. The scan starts its filter's mask from the bitmap, so a conjunct that can fail never sees a deleted row.
`count(*)` could send a shorter row range instead of a bitmap. It does not, because a fill of the partition cache adds positions to the same splits.

**Statistics are converted to our `Domain`, and no predicate goes to a library.** The libraries drop NaN, and filtering in them would replay the log for each
statement. Our pruner also gets run-time filters and monotonic functions. A `Scalar` has 32 bytes, so the bounds are packed. Delta's bounds of floats and decimals are unused.

**The kernel sees every table as `table:///`.** Given a file URL it canonicalizes the path itself, which would hang with the mount. Its default Parquet handler requests a
presigned sidecar URL itself, so a wrapper refuses those. Its incremental scan gives up once a newer checkpoint is adopted, which is every 10 to 100 commits; `skip_new_checkpoints`
avoids that. An incremental snapshot does not notice that the table was deleted and written again, so each statement first checks that the last known commit file is unchanged.

**Manifests are decoded with `apache_avro`, not with the `iceberg` crate.** `plan_files` has no bounds and is not incremental. The first version used the crate's
`Manifest::parse_avro`, which rejected Spark's version 1 table after `DROP PARTITION FIELD`: it validates the manifest's spec as a new one. `apache_avro` 0.21 itself
decodes a fixed UUID as if it had a length, and rejects names with letters outside ASCII; both are worked around.

**Equality deletes are a view:** `NOT EXISTS` over a table of the delete files, with the sequence number and the partition as constant columns. A hash set in the scan
could not spill. The first plan used a logical anti-join, which the binder accepts only without a condition. The view's tables share one version, also when they are reopened.

**A format is looked for only after opening the directory fails, or has taken a second.** Probing first would add two listings to each query of every plain table.
Without the delay, the first query would list a million files only to be refused.

**A lost file is told from a vacuumed one** by whether a version read after the failure still lists it. Before that, a lost file was reported as a serialization failure.

**`AS OF` is parsed only in statements that contain those two words.** sqlparser's switch for it also reserves the aliases `at`, `before` and `changes`, which PostgreSQL allows.

## Measurements

The current figures are in docs/delta-iceberg.md. Deleting 1% of the rows cost no measurable CPU time. The elapsed times differed by 10% to 16% on a loaded machine
while the CPU times differed by 3%; they were not repeated on an idle one.

Iceberg's groups are per manifest and partition. When each of 100 commits writes all 10,000 partitions, that makes a million groups: a warm plan then takes 0.6 to 1.6 s instead of
0.1 to 0.7 s, and the coordinator has 1.3 GB against Delta's 0.6 GB. Merging groups across manifests, as Delta's index does across commits, would remove both.
That layout was measured by changing the benchmark's `number // FILES_PER_PARTITION` to `number % 10000`.

Delta's first plan takes 17 s of CPU, mostly on one thread and about 30% in the allocator. Iceberg's takes 31 s on 16 threads. Converting Delta's batches in parallel is the next step.

Neither library is linked into the worker, where `roaring` has 9 KB of symbols. The coordinator has about 1.4 MB of `delta_kernel`, 1.5 MB more of `parquet`, 0.1 MB of the default engine
and 0.9 MB of the Iceberg and Avro crates. `Cargo.lock` grew from 521 to 648 packages. The kernel's `arrow-59` feature, not the default engine, brings object_store 0.13 with all its clouds, and so `ring`.

## What generated histories found

Random histories from deltalake, pyiceberg, Sail and Spark were compared with their writers' rows.

**A truncated manifest list is detected by the summary's totals.** Nothing records a list's size. The totals equalled the lists' counts in all of about 2,900 generated snapshots.
Writers derive them from the parent's, though, so one miscount would make a table unreadable forever. A shortfall is therefore accepted if the parent has it too, or if the summary
reports deleted duplicates. The guess that Iceberg 1.10 miscounts a file that was added twice was wrong; earlier releases were not tried. Judging by the size of the last Avro block was rejected, since each writer has its own.

**An uncommitted metadata file cannot be recognized.** With a trigger that made SQLite refuse pyiceberg's commit, the file was read as current, and its manifests were all in place.

**The log cache is weighed in bytes.** It counted files, and each `AS OF` value parsed its own copy of Iceberg's metadata. 60 times on a table of 5,000 snapshots took 560 MB, and 20 times on a Delta table
of 2,000 files with 200 string columns took 550 MB, at 1% of the limit. Earlier versions now have a small cache of their own. The lists of running statements remain outside `--memory-budget`.

**A stored `double` overrides its identity partition.** pyiceberg 0.12 records 0.1 as 0.10000000149. The generator rounded floats to 6 digits, so only a predicate showed it.

**Two decimal partition fields of one type broke `apache_avro` in two ways.** Java refers to the first definition, which the crate does not register. Removing the annotation fixed that,
and broke pyiceberg's manifests, which repeat the definition. Repeated ones are now renamed.

Sail 0.7.2 is no reference for NaN: in a Delta file whose bounds are equal, it returns the bound instead.
