# An unsampled file with a wider type fails the query

- **Found by** a reading of the documented limits of sampling. It is open: `test_unsampled_file_widens_a_column` in `tests/known_bugs/test_storage_issues.py`.
- **Cause.** A column's type comes from a sample, and other footers are read only while the query runs, after its result types were announced.
- **Examined and rejected.** Converting the values that fit a `real` exactly passes that test, but fails on `0.1`, and computes sums with less precision than the file has. Remembering the file for later samples would make
  a column's type depend on which coordinator has read what. Reading every footer first would end the bound on planning's requests.
- **Left to try.** Running the statement again, under a new query id, with the file in its sample.
