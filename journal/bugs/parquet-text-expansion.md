# Storing arrays of padded `numeric`s aborted workers

- **Found by** the memory tester (a model).
- **Symptom.** `CREATE TABLE AS` of arrays of `round(x, 100)` aborted each worker that tried it. `COPY TO` a Parquet file took a coordinator to 1.5 GB.
- **Cause.** The encoder collected a whole column chunk in memory, and reserved twice its arrays for it. A `numeric` of 10 bytes has up to 4,000 as text. Flat `numeric` columns and long arrays of short strings exceeded their reservations too.
- **Fix.** Such chunks go to the file one page at a time, so nothing depends on their size. An export passes the encoder's output to its upload through a channel, instead of collecting a row group.
- **Cost.** A `numeric` or interval inside an array, struct or map is compressed, but has no dictionary and no statistics.
- **Test.** `test_stored_values_that_expand_stay_within_their_reservations` in `tests/execution/test_worker_limits.py`, and `test_parquet_export_of_padded_numerics` in `tests/clients/test_expanding_values.py`.
