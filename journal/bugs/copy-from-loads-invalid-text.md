# `COPY FROM` loaded invalid text, or nothing

- **Found by** the known tester and the clients tester (models).
- **Symptom.** `a\.b`, WIN1252's 0x81 and U+0000 in binary text were loaded. `\copy ... CSV HEADER` of UTF-16 without a byte order mark, or of a small gzip file, reported `COPY 0`.
- **Cause.** No check for the first three. psql truncates each line at its first zero byte, and any remainder passed for a header.
- **Fix.** The first three checks come from 39754478. Refusing U+0000 in every parameter was tried and undone: binary clients may search for it in Parquet files, and two tests require that.
  A header without a line break must have a field for each column. Every header must be valid UTF-8, as in PostgreSQL: the tester of the fixes (a model) had loaded a row of a small xz file.
- **Limit.** UTF-16BE without a mark arrives empty, and for a table of one column the remainder of UTF-16LE is a valid header. The server cannot tell either from a file without rows.
- **Tests.** `test_text_that_postgres_does_not_load_is_refused` and `test_file_of_which_psql_sends_only_a_prefix_is_refused`.
  `test_failed_delivery_of_returned_rows_inserts_nothing` now takes its U+0000 from a Parquet file.
