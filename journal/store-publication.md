# Saving results, and deleting them safely

## Problem

Thirty-one queries may write results on one 200 MB worker with every reservation refused. A short query should pay one
durable write. Several coordinators collect garbage on one store with no leader and no trusted clocks.

## Writing parts

| Option | Memory between batches | Why not, or why |
|---|---|---|
| Buffer a part, then `put` it | 4 to 8 MiB a writer, 124 MiB or more for 31 | With reservations refused it degenerates to a part for each batch, so the part list grows with the data. |
| Multipart upload for each writer | 5 MiB a writer, S3's minimum | 155 MiB for 31 writers. |
| Stage in the spill directory, then upload, for both kinds of store | 32 KiB | One code path, but a directory store would write each byte twice, and short queries would queue for the one upload buffer. |
| **Append to the part itself in a directory; stage and upload only for S3** | 32 KiB | Nothing reads a part before a manifest names it, so it needs no atomic appearance. |

These sizes are arithmetic; only the last option was built. A part that never outgrows the 32 KiB buffer goes into the
manifest, so a short query does one conditional create and no other write.

Parts are Arrow IPC and not the engine's pages, which are smaller but may change between builds. They are uncompressed.
That was reasoned, not measured: the main job's result is 32 MB beside gigabytes of spill.

The first version checked the quota against the writer's own bytes, and against the total only at publication. A
runaway query could thus write the quota once for each worker. Writers now list their attempt's directory at
geometrically growing intervals, which needs no new control message.

## The catalog

A snapshot for each version is quadratic in size unless old versions are deleted, and deleting them breaks conditional
create: a slow coordinator could create a deleted version again and believe that it committed. So the catalog is a log
of changes that is never trimmed. Being current costs one GET of the next key. Each transaction has a nonce, because
the read-back after a lost reply compares content, and two coordinators can commit equal changes.

## Collection

The age of a part cannot tell a dead query from a selective scan that writes rarely, so coordinators claim their live
queries in `activity/`. Claims and timeouts decide only when a collector acts; a tombstone, or the end of a table's
pending state, decides whether it may delete.

The first rule for tables was "delete what the catalog does not refer to". Writing the restore procedure showed that
this turns an incomplete catalog into data loss within 20 seconds. The rule is now "delete what the catalog records as
ended, and does not refer to".

## Power loss, on one machine

The store was put on a loop-mounted ext4. Eight clients saved results and created tables, and the file system was shut
down without flushing its journal (`EXT4_IOC_SHUTDOWN` with `NOLOGFLUSH`), eight times. After each remount everything
that had been reported as saved was read back in full: 366 results and 145 tables, none missing or wrong. A file written
without `fsync` just before each shutdown was lost all eight times, so the check can fail. This does not cover separate
machines, a network file system or S3.

## Power loss, on separate machines

Four machines of 2 cores ran the store, a coordinator and two workers, at scale 0.001. Clients recorded a checksum of each
result and table that was reported as saved, and read them all back after the power losses.

| Store | Power losses | Items checked | Lost |
|---|---|---|---|
| MinIO 2025-01-20 on ext4 | 7 | 1,236 | 2 tables |
| MinIO with `chattr +D`, one worker | 13 | 480 | 0 |
| A directory, under `plimsoll cluster` on one machine | 13 | 1,294 | 0 |

All 132 tables that were not reported were absent or complete. The two lost tables were acknowledged about 0.1 s before
MinIO lost power. Their catalog commits vanished, probably because MinIO does not sync the directory after a rename, and the
collector then deleted their files. The run also left a gap in the catalog's versions, which hid every later version
until a new transaction reused the number. Start-up now refuses a gap.

## A hung directory

A worker's writes to a directory store block, and had no deadline, so queries hung while the file system was frozen. The
worker now reports a write of over 20 seconds as a stalled disk. In the fault test every query then ended within 31 seconds.

## MinIO's own setting

The binary of RELEASE.2025-01-20 has no `MINIO_DRIVE_SYNC`, but has `MINIO_FS_OSYNC`. On one machine, MinIO's ext4 was shut
down without flushing its journal right after the eighth of a series of PUTs (300 bytes and 1 MiB), five times for each setting.

| Setting | Cuts that lost an acknowledged object | Median PUT, on a loaded machine |
|---|---|---|
| Default | 5 of 5, one object each | 15 ms |
| `MINIO_FS_OSYNC=on` | 0 of 5 | 18 ms |
| `dirsync` | 0 of 5 | 30 ms |

## A lost catalog version, in a running coordinator

A coordinator could rewrite the versions that it has in memory, but another may have reused their numbers, and the table
files may be gone too. It could keep answering from memory, but that is stale as soon as another coordinator commits. So it
fails queries until the object is back. It compares the newest version's nonce before each commit and in each pass of the collector,
and lists the log since [the checkpoint](store-age.md) once a minute. Queries pay nothing.

## Claims during a store outage

Queries that nobody had cancelled failed with 57014. A frozen file system serves reads and blocks writes, so collectors saw
claims that were not renewed for 20 s, and their tombstones landed at the thaw. A collector now writes a probe in each pass,
counts time only if that succeeded, and counts at most a quarter of the timeout for one pass. A coordinator that is itself paused
past the timeout still loses its queries, now with 40001. A retry would need a new query id, because the tombstone is final.

## Staging files

Deleting every old `KEY#1` is unsafe. Its writer may only be paused, a rival may then create the same name, and the first
would link the rival's bytes as its own commit. That link fails once `KEY` exists, which is the condition for early deletion.

## A lost file of a managed table

A review found that a table was whatever its directory listed, so a lost file silently removed its rows from every answer. The catalog now records
the name and size of each file, and a query compares them with the listing that it makes anyway. No other design was built.

A short query's median of 300 went from 8.5 to 8.7 ms on a directory, and from 18.2 to 18.4 ms on S3. The record is optional, so that earlier
tables still open; they stay unchecked until they are recreated. Damage that keeps a file's size is not noticed by this check.
