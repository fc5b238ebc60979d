# A directory's rows, columns or partition values were silently lost

**Found by** the lake, planner and known testers (models).

| Symptom | Cause | Fix |
|---|---|---|
| A query omitted a file while pandas rewrote it | Every file of 0 bytes was skipped | One that was modified after its creation is read, and so fails as a truncated file |
| The partitions `1` and `1.0`, or `true` and `True`, were one value | A type only had to fit each name | It must keep them distinct too. A pair that inference has not listed is 42804 |
| A pandas period was its ordinal | Its extension type was ignored | The column is refused by name |
| `* EXCLUDE`, `* REPLACE` and `UNION BY NAME` omitted an unsampled column | A wildcard was inferred from the scan's columns | The statement's wildcards are recorded |
| `s.*` and `s IS NULL` ignored an unsampled field | Only a read of the whole struct was checked | So is a read of all its fields, in a statement that has a wildcard or a test for NULL |

Refusing every empty file was rejected, because markers and abandoned outputs are empty too. A wait was rejected, because a writer may compute for minutes before its first byte.

**Cost.** The last two checks apply to all sampled tables of a statement, so they can refuse one that did not depend on the column. `UNION BY NAME` with a wildcard reads every footer of such a table.

**A file without a Parquet extension** was still skipped while it had 0 bytes, because a marker that is touched again is also modified after its creation. But `touch` sets the access time too, and a truncation does not.
So a file with a numbered name like Hive's now counts as truncated unless the two times are equal.
Applying that to every name was undone: the tester of the fix (a model) showed that markers, locks and logs that a job rewrites then failed their tables for good. They have the same metadata as a truncated file.

Two other signs now decide. A coordinator remembers the names under which it has read a footer, which no marker has. And a name counts as data if it resembles those beside it, or is alone in its directory,
unless it alone has a word such as `lock`. A marker with an unlisted name that meets this rule fails its table, and the error says to rename it.
What remains is a file that the coordinator has not read and that is named unlike the others. A truncation leaves no trace of the content, and a lock is open for writing too.
`test_empty_file_with_an_unusual_name_is_not_skipped` failed without the fix.

**Further leads,** from reading the code, were reproduced by tests that failed without their fixes:

| Symptom | Fix | Test |
|---|---|---|
| `a.parquet.md5` failed its table as a possible copy | The extensions of checksums and signatures are skipped | `test_checksum_file_is_skipped` |
| pyarrow's partitions `1E-10` and `-0` made their column text | They are a decimal and a float | `test_partition_has_the_type_that_was_written` |

A pandas range index of a split or appended frame is no bug: no file says which values its rows have, and the column is absent rather than misnumbered.

**Daft's zoned partitions** have a space before the offset, so they were text, and time filters compared strings. The clients tester (a model) found that. They are now `timestamptz`.

**Tests.** `tests/tables/test_directory_ambiguity.py`.

**A regression,** found by a later tester (a model). A rewritten marker such as `done_20270110` beside partition directories counted as a numbered data file. A name with a marker's word now does so only in a directory
without subdirectories: `test_dated_marker_fails_no_partitioned_table`.

**A second check of `unusual_name`,** by a fixer (a model) who wrote none of this: the argument holds. A data file and a marker of the same name have the same size, times and open descriptors after a truncation,
and the coordinator has seen the content of neither. Refusing both was tried and undone, as above. Storing the names that were read would not cover a file that never was.
