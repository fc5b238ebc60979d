# H2: `CREATE TABLE AS` aborted workers

- **Found by** the memory tester (a model). The same writer took a coordinator to twice its budget in a Parquet export (part of H15).
- **Symptom.** SIGABRT at a cap of 200 MB, with one long value in each of 24 columns, or 1,600 integer columns.
- **Cause.** The parquet crate's `ArrowWriter` keeps a codec, a dictionary and untruncated bounds for every column, and reports only a
  part of that. The reservation came after the write.
- **Fix.** `ParquetEncoder` buffers copies of the batches, whose size is known beforehand, and encodes one column at a time. If the
  reservation is refused, the batch ends the row group within declared scratch. Estimating the library's state instead was rejected: it
  needs tens of kilobytes for each column and slot even when every reservation is refused. Exports use the same encoder.
  The audit then showed that a wide decimal's bounds keep whole encoded batches alive until the footer is written, so they are copied.
- **Cost.** A row group has 32 MiB of decoded rows instead of 16 MiB of encoded ones (32 MiB in exports). A column chunk with a value of
  over 64 KiB has no statistics or dictionary, and over 256 KiB no compression. Exports have no page index.
- **Tests.** `test_table_is_written_within_its_reservations` in `tests/store/test_created_tables.py`, and
  `test_parquet_export_of_long_values_in_many_columns` in `tests/clients/test_coordinator_memory.py`.
