# A UTF-16 file of one column loaded no rows through psql

- **Found by** the clients tester (a model).
- **Symptom.** `\copy ... CSV HEADER` of a little-endian file without a byte order mark reported `COPY 0`.
- **Cause.** psql truncates each line at its first zero byte, so the server got one letter, which passed for the header of one column.
- **Fix.** Data that is only a header of one letter is refused, unless that is the column's name.
- **Limit.** Of a big-endian file without a mark, psql sends nothing, which the server cannot tell from an empty file.
- **Test.** `test_utf16_of_one_column_of_which_psql_sends_a_letter_is_refused` in `tests/clients/test_uploads.py`.
