# psql and psqlODBC cut a string at U+0000

- **Found by** a later clients tester (a model).
- **Symptom.** `KF` for a source value `KF\x0012345`, with success.
- **Cause.** libpq clients read a value in the text format as a C string. PostgreSQL cannot hold the character.
- **Fix.** Such a value fails with 22021 in the text format. The binary format, `COPY` and Flight SQL deliver it.
- **Cost.** One more pass over each delivered string, not measured. psycopg, which read the whole value, now needs `binary=True`.
- **Test.** `test_zero_byte_is_refused_in_the_text_format` in `tests/clients/test_postgres_protocol.py`.
