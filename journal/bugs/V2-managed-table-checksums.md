# One flipped bit in a managed table gave other rows

**Found by:** the tester of documented caveats (a model).

**Symptom.** 15 of 20 single-bit changes to a `CREATE TABLE AS` file gave a wrong sum and no error.

**Cause.** Files were verified once, before the commit. The Parquet writer writes no page checksums, and those would cover neither page headers nor the footer.

**Fix.** The coordinator's verification, which reads every byte anyway, saves a CRC-32 for each 32 KiB block in `_NAME.crc`. A footer read verifies its blocks,
and each split carries the checksums of its row groups' blocks. A worker verifies the very bytes that it decodes: a local read widens to whole blocks, and an
S3 request is aligned to them. Rejected: checksums in the catalog (32 MB for a table at the quota), and one checksum for each column chunk (it needs a second
read, whose bytes are not the decoded ones). The underscore hides the file from 73f8706, so both releases share a store.

Cost: one more object for each file, one more request when a footer is not cached, and a CRC of each byte read.

**Tables of earlier releases.** Each coordinator adds `_NAME.crc` to their files in the background. It changes neither a file nor the catalog, where a new
definition would conflict with open transactions. Wrong checksums would make an intact table unreadable, so a file must have its recorded size, end as a Parquet file
does, and read twice alike. While the query's manifest exists, the file is compared with the CRC-64 there. After that, earlier damage cannot be found: the
files have no page checksums, and a changed value gives a file that the release could have written. The checksums also show a lost file in a table of 7eb0671.
`test_damage_to_a_table_before_it_has_checksums_is_noticed` in `tests/known_bugs/test_storage_issues.py` shows that limit.
The tests are `test_released_table_*` and `test_partly_copied_table_gains_no_checksums` in `tests/store/test_store_upgrade.py`.

**Test.** `tests/store/test_managed_tables.py`, on a directory and on S3.

**A second check** of `damage_before_checksums`, by the store's fixer (a model). It holds. A footer's bounds would show only a value that has left them, and most changed values stay inside.
