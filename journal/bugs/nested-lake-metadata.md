# A log's file aborted the coordinator, or took gigabytes

**Found by** the access tester (a model).

**Symptom.** A Delta commit nested a million deep overflowed the stack at each query of column metadata. So did a checkpoint's schema, and a recursive type in a manifest or manifest list.
A manifest of 185 bytes took the coordinator to 2.2 GiB, and one of 2 MB to 4 GiB.

**Cause.** `arrow-json`, `parquet` and `apache_avro` recurse without a limit. The last also allocates any declared length, and inflates a whole block.

**Fix.** `delta/nesting.rs` measures each JSON file and each checkpoint's schema before the kernel decodes it. `iceberg/avro.rs` replaces `apache_avro`, whose limits cannot be set for one file:
it streams blocks, has no recursive types, and limits a record's memory and a file's records and decoded size. Three rewrites of Avro headers, which that crate needed, are gone.
The other decoders have limits already: `serde_json` for schemas, statistics, Iceberg's and pandas' metadata, the verifier of Arrow schemas, and the scan's own Thrift reader.

**Cost.** Two more requests for each read of a checkpoint or sidecar.

**Still open.** The kernel inflates a checkpoint's pages without a limit, and the check reads a footer by its declared field types, which `parquet` may not. A gzipped Iceberg metadata file
may expand to 256 MiB of JSON before it is parsed. None of these was tried.

**Tests.** `tests/lake/test_metadata_limits.py`.
