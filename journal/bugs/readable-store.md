# Every account could read a store in an existing directory

- **Found by** the operator tester (a model).
- **Symptom.** With a umask of 022, the catalog, the checkpoint, manifests and history were readable by all, with the salted passwords.
- **Cause.** Only directories that `plimsoll init` created got mode 0700. A restored backup had the same fault.
- **Fix.** Each start creates every subdirectory but `exports/` with mode 0700, and restricts one that others can access. The checkpoint is written with mode 0600.
  Changing the mode of the store's own directory was rejected, since it may hold other files, and exports that other accounts read.
- **Changed tests.** `test_claims_are_renewed_while_the_history_fails` and `publication_outlasts_a_short_outage` first remove the empty subdirectory in whose place they put a file.
- **Test.** `test_store_in_an_existing_or_restored_directory_is_private` in `tests/store/test_store_location.py`.
- **A regression,** found by the operator tester (a model). A backup job that read the store through a group could not read a new checkpoint. That now has the group of `catalog/`, and its permission to read
  (`test_group_that_reads_the_catalog_reads_each_checkpoint`).
