# An unsampled file with a wider type failed the query

- **Found by** a reading of the documented limits of sampling.
- **Symptom.** 42804 or 22000 for a wider float, decimal or integer, a `timestamp` among dates, or any value in a column whose sample is all NULL.
- **Cause.** A column's type comes from a sample, and other footers are read only while the query runs, after its result types were announced.
- **Fix.** A scan notes each file whose type is wider. If the statement then fails on that table's types, those files join the table's sample, and the statement runs again under a new query id.
  The coordinator remembers them, since a client that describes a statement first would otherwise never get the wider type.
- **Cost.** The first run is lost, and is a failed query in the history. Coordinators can differ in a column's type until each has met the file, but never in a value.
- **Rejected.** Converting the values that fit a `real` fails on `0.1`. Reading every footer first would end the bound on planning's requests. Widening as soon as a scan meets the file would change the types of statements that work.
- **Tests.** `tests/tables/test_sample_additions.py`. All failed without the fix, but for the two that check what must not change.
