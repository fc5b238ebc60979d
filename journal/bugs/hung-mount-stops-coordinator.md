# A hung mount of one external location stopped the whole coordinator

Found by the record tester (a model).

**Symptom.** After 512 statements on the hung location, queries on healthy tables and `COMMIT` failed with 58030. With no load, a table
in a later `--external-location` failed too.

**Cause.** A statement that gave up left its blocked thread behind, in the pool of 512 that the store shares. And a location was checked
against the configured roots one after another.

**Fix.** Listings, footers and the resolution of links run on their own pool (`run_file_access`), and a path gets no new thread while an
abandoned access to it is in progress. The roots are resolved concurrently.

**Later.** 4,096 different hung paths [exhausted that pool](one-location-fails-other-statements.md).

**Tests.** `test_hung_mount_fails_only_its_own_tables` in `tests/faults/test_storage_faults.py`, and that in `storage/src/blocking.rs`.
