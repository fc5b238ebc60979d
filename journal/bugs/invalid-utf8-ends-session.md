# A statement that was not UTF-8 ended its session

- **Found by** a comparison of raw messages with PostgreSQL, by the server fixer (a model).
- **Symptom.** One Latin-1 byte in a script closed the connection, with its transaction and temporary tables.
- **Cause.** The error was raised like that of a malformed message.
- **Fix.** The statement fails with 22021, and the session continues.
- **Cost.** None.
- **Test.** `test_invalid_utf8_fails_its_transaction_and_keeps_the_session` in `tests/clients/test_postgres_messages.py`. It failed before the fix.
