# A statement read an uncommitted, an older or another table's version

**Found by** the lake and access testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| The rows of a failed pyiceberg append were returned; a later `write.metadata.path` froze a table | The highest file was taken for the current one | Without a hint, 0A000 unless `--allow-iceberg-version-guess` is set |
| A hint hid all commits after a table was registered in a catalog | The hint was never checked | XX001 if the newest or highest other file descends from the hinted one, unless it is a direct child that is older than the hint |
| A false 404 for the hint selected the highest file | The read alone decided | The listing must agree |
| A directory that became a Delta table kept returning Iceberg rows | The format was cached until its log was gone | A cached Iceberg table is checked for a Delta log |
| A table with 1,000 other files in `metadata/` was read as plain Parquet | Only the first page of keys was examined | The ranges of the marker files' names are listed too, also for Paimon |
| `TIMESTAMP AS OF` an expired snapshot read an older one | pyiceberg leaves gaps in the snapshot log | 42704 unless parents or sequence numbers show that there is no gap |
| The time of `AS OF` ignored `DateStyle`, its cast and a view's zone | It had a parser of its own | The planner evaluates it, with the state of the statement or view that has it |
| A Delta commit that was truncated between lines gave other rows | Nothing records a commit's length | It must have as many file actions as delta-rs counts in its first line |
| An empty `_delta_log/` hid an Iceberg table | Its existence decided | It must have a file |
| A vacuumed Delta version was XX001 | Any missing file was damage | 42704 for an earlier version |

**Cost.** Tables of pyiceberg and of Java's catalogs need a catalog, a hint or the option. An Iceberg table costs one more request for each statement. A time shortly before an expired
snapshot is refused too, since its start is not recorded.

Spark's `numFiles` exceeded the actions in 98 of 377 `WRITE` commits of public test tables, so that is not used. If the version has a `.crc` file, the table must have as many files as that counts.

**No fix is possible** for the rest, since each leaves the bytes of a valid table whose answer differs. The tests are in `tests/known_bugs/test_table_issues.py`.

| Case | The valid table with the same bytes |
|---|---|
| A Delta commit without counts is truncated between lines | Its writer committed only those actions, and another write's files are uncommitted. Every action is optional |
| An Iceberg manifest list is truncated between blocks, and the summary has no totals | The snapshot has only those manifests. Avro has no trailer, and nothing records the list's size |
| `write.metadata.path` is set | The table had no further commit. The commit that sets the property is already written to the new directory, as the test asserts. Later data files look like those of a failed write |
| A Delta table's first write failed | A directory that Spark or pyarrow wrote. The log's directory appears only with the first commit, and the files have the same names |
| A log's bounds contradict their file | For a reader that does not open the file, one in which they hold. Opening every file would end the skipping that the log is for |

**Tests.** `tests/lake/test_version_choice.py`. The other tests of `tests/lake/` now set the option, since pyiceberg writes no hint.
