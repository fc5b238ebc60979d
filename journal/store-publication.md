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
until a new transaction reused the number. Start-up now refuses a gap. A running coordinator does not notice that a
version which it has already read has vanished.

## A hung directory

A worker's writes to a directory store block, and had no deadline, so queries hung while the file system was frozen. The
worker now reports a write of over 20 seconds as a stalled disk. In the fault test every query then ended within 31 seconds.
