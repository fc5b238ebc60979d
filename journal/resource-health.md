# Health by resource

## Problem

A worker had one flag for its spill disk, its cache, the store and every table. It failed all running queries with one error, and the coordinator guessed
from CPU use and from message text which were affected. One hung mount stopped the cluster (N2), a remount did not bring a worker back (N3), and a hung upload restarted
queries that upload nothing (M5).

## The failure travels in the error

`Error` has an optional `Failure { resource, cause, age }`, set where the access fails. A separate field of `StageEvent::Failed` was the alternative, but the
failure passes through operators and encoders, which return only an `Error`. It is boxed, so an `Error` grows from 32 to 40 bytes. `object_store` has no variant for a full
disk or a timeout, but its chain of sources has the `io::Error`, the status and the S3 error code.

## Mounts

A read from a hung mount cannot be interrupted. It ran on a compute thread, into the task's scratch, so it kept the thread, the scratch and the query's operators.

| Option | Verdict |
|---|---|
| Keep reads on compute threads, and only name the mount | Not built. Each query on the mount would take further threads for good |
| Threads for each table | Not built. Many tables on one mount would take them all, and one hung partition would stop its table |
| Attribute a path to a mount by its prefix | Wrong for a symbolic link into the hung mount, which would stop the root file system's tables. Links are therefore read on a thread of the mount that holds them |
| Every read on an I/O thread | Not built: a copy and two context switches for each page. `RWF_NOWAIT` keeps cached reads on the compute thread |
| A `statfs` as the probe | Not built. A server can answer it while reads hang. The hung access is the better probe, and costs nothing |
| Refuse all accesses during an outage | One stuck file would stop its whole mount. They get 1 s instead |

A mount is identified by the kernel's id, so a remount has fresh threads. The old ones stay within the total, of four mounts' worth. A mount gets at most half as many as stay
free, so with two compute threads, hung mounts take 6, 6, 4, 3, 2, 1, 1 and 1 of the 24.

I guessed that one handover for each row group would not be measurable. A scan of 2,930 small row groups took 122 to 248 ms instead of 40 to 140. With one open for the consecutive
row groups of a file, it took 189 to 248 ms beside 191 to 198 for edab888. The machine was overloaded in both comparisons, and more so in the second.

Until a hang is 15 s old, its scans keep their threads and scratch, so other queries can be delayed for that long. A hung spill disk still fails every running execution of its
worker, since any may wait for memory that a hung write holds.

## Buckets

The 15 s stall timer was redundant: a silent request fails by itself after about 21 s. Its real purpose was that queries should not wait for that in turn. Now the first timeout starts
an outage, during which a request has 1 s. Probes overlap, because one that was sent into a cut link fails only after 21 s.

An upload that waited behind one that timed out used to inherit the error, although it might have been small enough to pass. It now gets the same 1 s.

## The deadline

The coordinator first took an outage to be 10 s old when it is reported, so a query on a hung mount failed after 60.2 s. It now assumes 20 s for the store and locations. Open: the deadline counts from the last
worker's outage, and a query with one split meets its workers in turn. On two workers whose bucket refuses every request, it fails after 75 s.
