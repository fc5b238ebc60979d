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

Spark's `numFiles` exceeded the actions in 98 of 377 `WRITE` commits of public test tables, so that alone is not used. If the version has a `.crc` file, the table must have as many files as that counts.

**The rest** was first argued to have no fix, since each case can leave the bytes of a valid table. The lake fixer (a model) checked those arguments. Each holds only for a part of its case, and the other parts are fixed.

| Case | Now noticed by | What remains, and the valid table with the same bytes |
|---|---|---|
| A Delta commit is truncated between lines | Spark's metrics, if both files and rows or bytes are missing. Hadoop's hidden `.crc` file, unless it is another file's, as 4 of 192 public ones are | A commit with neither: its writer committed only those actions. A final newline shows nothing, since writers differ and a cut between lines leaves one |
| An Iceberg manifest list is truncated between blocks, and the summary has no totals | An append's `added-data-files`, plus the files of its parent's list | Another operation, or no counts at all. Avro has no trailer, and nothing records the list's size |
| `write.metadata.path` is set | A later file of the same table in another of its directories, or in the directory that the property names | A path outside the table, if the commit that sets it goes there too. The table had no further commit, and later data files look like those of a failed write |
| A Delta table's first write failed | The footer, which is read anyway: delta-rs names itself there, and writes nothing but Delta tables. An empty `_delta_log/` was already refused | Spark's files without that directory. It writes the same names and footers without Delta |
| A log's bounds contradict their file | The footers of a sample, which is every file of a small table and reveals a writer's systematic error in a large one. The scan then ignores the log's statistics | One unsampled file. Opening every file would end the skipping that the log is for |

**Cost.** One more `stat` for each local commit. An Iceberg table with a hint or a guess takes two more listings for each statement, and one for each further directory. A scan that skips files by their statistics first reads
up to 64 footers, which stay cached. Files that were copied out of a table of delta-rs must be renamed. None was timed.

**Regressions,** found by the tester of the fixes (a model). A storage error of a sampled file, or of an unrelated entry of an Iceberg table, failed queries that do not need it; it is now [left out of that statement](checks-skipped-after-an-outage.md).
A stale `.crc` file failed a commit of under 512 bytes; it now counts only if a whole chunk matches.

**`VERSION AS OF` was 42704** if a cleanup removed a checkpoint after the listing, which the operator tester (a model) saw once. The log is now listed again. That and the sampled file have tests in `tests/lake/test_skipped_objects.py`.

The tests of the fixes failed without them: those of Spark's commits, Hadoop's checksums, appends without totals and moved metadata below, `test_files_of_a_failed_first_delta_write_are_not_read` in `tests/tables/test_commit_logs.py`, and
`test_delta_bounds_that_contradict_their_file_lose_no_row` in `tests/lake/test_logged_values.py`. Those of what remains are in `tests/known_bugs/test_table_issues.py`.

**Tests.** `tests/lake/test_version_choice.py`. The other tests of `tests/lake/` now set the option, since pyiceberg writes no hint.

## A commit that is truncated within its first 512 bytes

A later tester (a model) found it: `first_checksum_chunk` in `tests/known_bugs/test_lake_issues.py`. **No fix can keep valid tables readable.** A CRC-32 of 512 bytes says nothing about a shorter prefix, so the
directory has the same bytes as one with a valid short commit and the hidden file of an earlier table, which `rm _delta_log/*` leaves. In both, the `.crc` file is the older one.

| Attempt | Why it fails |
|---|---|
| Refuse a commit that is shorter than its `.crc` file describes (8aa227d1) | It refused that valid table, which 0.5.0 reads. The end of `test_truncated_delta_commit_contradicts_the_checksum_file_of_hadoop` has it |
| Refuse it only if it has no action but `commitInfo` (not built) | A vacuum of delta-rs wrote two such commits, of 376 and 296 bytes |

The test data of delta-rs has 18 commits with a `.crc` file, of which 2 are stale. They have 10 line ends within their first 512 bytes. For 9, the remaining line has the metrics by which Spark's commits are checked. The other is a `CREATE OR REPLACE TABLE`.

## A second check of the remaining cases

Another fixer (a model), who wrote none of the checks, examined each argument.

| Known issue | Verdict |
|---|---|
| `truncated_delta_commit` | It holds. The remaining lines are a valid commit, and the lost action's file looks like that of a failed write. delta-rs reads the test's table with the same missing row |
| `failed_first` | It holds for the test's single file. Delta's writer draws a UUID for each file, so several files could suggest it. But Spark's other commit protocols do that too, so it would be a guess that refuses valid directories |
| `contradict_their` | It holds for an unsampled file. Only reading every footer would help, which ends the documented skipping, and fails tables whose skipped files are archived. delta-rs loses the same row. It did not hold for long strings in a sampled file: see below |

**A footer's string bounds of 16 bytes or more were never compared with the log,** because they may be truncated, so a filter lost rows even in a table of one file. All but the last character of such a bound is a prefix of a
value, so the log is now contradicted if it excludes every string with that prefix. That costs no request. A log that is wrong only from that last character on still passes, as do bounds of other types than integers, decimals, dates, times and strings.
`test_long_string_bounds_that_contradict_their_file_lose_no_row` failed without the fix, and `test_truncated_string_bounds_contradict_no_log` checks that valid logs still skip files.
