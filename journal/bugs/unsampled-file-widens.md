# An unsampled file with a wider type failed the query

- **Found by** a reading of the documented limits of sampling.
- **Symptom.** 42804 or 22000 for a wider float, decimal or integer, a `timestamp` among dates, or any value in a column whose sample is all NULL.
- **Cause.** A column's type comes from a sample, and other footers are read only while the query runs, after its result types were announced.
- **Fix.** The statement runs again under a new query id, with the wider type for the column that the error names, and for any other that the file cannot convert.
- **Cost.** The first run is lost, and is a failed query in the history. A column's type can differ between statements that read different files.
- **A regression,** found by the tester of the fix (a model). The first version added the file to the coordinator's sample of the table. That widened all its columns for all users, so queries of other partitions failed or divided differently.
- **A second regression,** found by another tester (a model). The session kept the types for the text of its last such query, for clients that describe a statement first. They outlasted the file, so `x / 2 = 3` counted no rows. That was deleted.
- **Rejected.** Converting the values that fit a `real` fails on `0.1`. Reading every footer first would end the bound on planning's requests.
- **Still open.** A client that has described the statement gets 0A000 if its result's type is widened, and eight columns that fail one after another use up the runs (`tests/known_bugs/test_lake_issues.py`). An error while the query is planned names no file, so the arbitrary type of an all-NULL sample can refuse a literal: `test_type_of_a_null_sample_fails_no_literal` in `tests/known_bugs/test_table_issues.py`.
- **Tests.** `tests/tables/test_widening.py`. They failed without the fix or with its first version, but for the two that check what must not change.
- **A wrong answer,** found by the clients tester (a model). If the values converted to the type of an all-NULL sample, `x / 2` followed that type. Another number type now starts the widening, unless both are integers: `test_null_sample_changes_no_quotient`, which failed without that.
  So a described statement that returns such a column now gets 0A000. Reading footers until one has a value would end the bound on planning's requests for every table with an empty column.
