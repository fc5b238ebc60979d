# A UTF-16 file of one column loaded no rows through psql

- **Found by** the clients tester (a model).
- **Symptom.** `\copy ... CSV HEADER` of a little-endian file without a byte order mark reported `COPY 0`.
- **Cause.** psql truncates each line at its first zero byte, so the server got one letter, which passed for the header of one column.
- **Fix.** Data that is only a header of one letter is refused, unless that is the column's name.
- **Big-endian files.** psql sends nothing of one without a mark, which the server cannot tell from an empty file. An empty input from psql is now refused if the statement has `HEADER` or a UTF-16 encoding, since it then expects data. Otherwise it gets a warning.
- **Cost.** `\copy ... HEADER` of a file of 0 bytes fails, unlike in PostgreSQL. psql 18 does not send a script's `\.`, so its empty blocks count too, as the tester of the fix (a model) found. Other clients are unaffected. A silent loss is worse, so this stays as the known issue `empty_input`.
- **No fix is possible** without a header or an encoding. The server gets the same messages as for a valid empty file, or, of one little-endian column, a valid file of one character (`unmarked_utf16`).
- **Tests.** `test_utf16_of_one_column_of_which_psql_sends_a_letter_is_refused` and `test_big_endian_utf16_of_which_psql_sends_nothing_is_reported` in `tests/clients/test_uploads.py`. Two cases of the latter fail on 6c920124.
