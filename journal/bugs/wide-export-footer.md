# A wide Parquet export failed with 53200

- **Found by** the storage tester (a model), in the fix of H2. It was never released: 73f8706 did not reserve the footer.
- **Symptom.** 1,500 text columns by 24,000 rows failed at a budget of 640 MiB, and so did 1,500 integer columns by 100,000 rows.
- **Cause.** The parquet crate keeps each column chunk's metadata decoded until the file ends. That was reserved at 1.5 KiB, and encodes to about 113 bytes.
- **Fix.** `ParquetFooter` encodes each row group as it ends, and joins the encodings. Larger row groups were rejected, since they need memory too.
- **Limit.** The encoded footer is still in memory. The smallest budget holds one of about 64 MiB, which is also the largest that a scan accepts.
- **Tests.** `test_export_with_many_wide_row_groups_fits_in_the_smallest_budget` in `tests/clients/test_coordinator_memory.py`, and that in `store/src/parquet_footer.rs`.
