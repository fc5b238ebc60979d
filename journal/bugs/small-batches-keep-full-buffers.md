# Small row groups took unreserved memory

- **Found by** the fixer of the store (a model), when the audit failed a scan of a table that was written with little memory.
- **Cause.** A scan allocates a full batch however few rows a row group yields. The coalescer counted only the rows, and kept the buffers.
- **Fix.** It copies a batch whose buffers exceed twice its rows.
- **Test.** The `many_*` cases with refusals of `test_table_is_written_within_its_reservations` in `tests/store/test_created_tables.py`.
