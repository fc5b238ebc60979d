# A table of the store hid a later directory of `--data`

- **Found by** the access tester (a model), by reading the code.
- **Symptom.** A query of a name that a new directory also had returned the stored table's rows, with no sign of the other.
- **Cause.** `--data` was read only for a name that the catalog lacks, because its mount may hang.
- **Failed attempt.** A query failed with 42P07, as for a directory and a file of one name, unless `--data` took over a second to answer. The tester of the fix (a model) showed that
  `COPY orders TO 'DATA/orders.parquet'`, or an empty directory, then disabled a confirmed table for all users, also at an upgrade. That is worse than a name that keeps its meaning, so it was undone.
- **Fix.** 42P07 again, but only if the entry opens as a table, is not the relation's own location, and has a sampled file that parquet-rs did not write. `COPY TO` writes with that, also in earlier releases,
  so no export disables a table. A search that takes over a second continues in the background, and its result applies to later statements.
- **Cost.** A query of a relation of `public` lists `--data`: on a mock bucket with 50 ms a page, 71 ms instead of 12. While that hangs, one query of each name waits a second for each search. A table that was already hidden makes its name ambiguous at the upgrade.
- **Still open.** An export is hidden, as is any table of parquet-rs. Refusing the export would break programs that work in 0.5.0.
- **Tests.** `test_stored_table_hides_no_later_directory` and `test_export_or_empty_directory_disables_no_stored_table` in `tests/tables/test_directory_ambiguity.py`, which both failed without the fix;
  `test_stored_table_hides_no_later_export` in `tests/known_bugs/test_table_issues.py`.
- **A second check of `later_export`,** by a fixer (a model) who wrote none of this: the argument holds for an export. `COPY t TO 't.parquet'` followed by `TABLE t` must keep working, and an export of other rows differs from it only in its data.
  For other users of parquet-rs it holds only for lack of an exact sign. An export has no key-value metadata, unlike a default file of Arrow's writer, but that would be a further heuristic, and each new refusal disables a confirmed table.
