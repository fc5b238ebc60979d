# H10: one worker's fault in its access to storage failed queries

Found by the record tester (a model), as four finds. The record tester of the next session added stale S3 credentials.

**Symptom.** One worker had a full or corrupting staging disk, no route to S3, stale credentials, or no mount of the store or of
`--data`. Every wide query failed (58030, XX001, 42501 or 40001), and the worker was never left out.

**Cause.** Errors of the staging file became `Io`, the kind of the shared store. The scheduler retried `Io` on the same workers and
treated the other kinds as final. An upload did not verify the staged bytes, and a worker created a missing store directory.

**Fix.**
- The error's kind names the resource. A staging file gives `DiskFull` or `SpillFailure`, also through the Arrow and Parquet encoders.
- An upload checks the part's checksum before its last chunk. A directory without the file `format` gets no part.
- A worker that reports any storage error is left out, and the query restarts. If a second worker fails too, the storage is at
  fault: a changed, damaged or forbidden file then fails the query, and the workers return when it ends.

A field for the resource in `Error` was considered. It would have repeated the kind, and no worker can tell whether its own access or
the shared storage has failed; only another worker's attempt can.

**Cost.** On several workers, a changed, damaged or forbidden file fails a query at its second attempt, and one healthy worker is left
out meanwhile. One transient storage error leaves its worker out for 8 s.

**Tests.** Those in `tests/faults/test_storage_faults.py` up to `test_fault_of_the_storage_itself_leaves_no_worker_out`.
