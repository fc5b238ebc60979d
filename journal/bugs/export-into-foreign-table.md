# A writer's export changed another user's table

- **Found by** a reading of the code, and reproduced by the known tester (a model).
- **Symptom.** A writer exported a Delta log, or a plain file, into the directory of an administrator's external table, and so replaced or added rows.
- **Cause.** An export was checked only against `--export-location`.
- **Fix.** A writer's export fails with 42501 at or below the location of another owner's external table, or of a table of `--data`, with symbolic links resolved. So does a file
  that would mark a directory above such a table as a Delta, Iceberg or streaming table. The check is repeated before the file is written.
- **Two twins,** found by the tester of the fix (a model). An export reached a table through a symbolic link below its directory, so the check now searches each local table for links, and their targets too.
  A writer's table over a whole export location was exempt, since it would stop all other writers. A writer can no longer create one, and those that exist are protected like any other.
- **Limits.** A table of `--data` that contains an export location is not protected, since the operator has granted that.
  A location that cannot be resolved refuses the export. Only one that stays silent while the export's own path answers six times in 3 s is compared as it is written, since a hung mount must not stop other statements.
  The links of a `--data` whose mount is missing, and those in a directory that cannot be read, are skipped likewise. A link to a hung mount point at first hid the links beside it.
- **Cost.** A loader must own the table that it exports into, or be an administrator. A writer can reserve a directory by creating a table over it, until an administrator drops that.
  Each export of a writer resolves the locations of those tables, and one to a directory reads the names in all their directories. That took 10 s beside five tables over 36,500 directories, as the tester of the fix (a model) found. So a step now lists many directories, tables with one location share a search, and a costly one is reused.
- **Tests.** `tests/clients/test_export_permissions.py`.
