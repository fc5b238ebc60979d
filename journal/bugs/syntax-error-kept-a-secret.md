# The history kept the secret of a statement with a syntax error

- **Found by** a reader of the history, and shown by the known tester (both models).
- **Symptom.** `ALTER USR ada PASSWD 'secret'` was in `system.queries` and in the store.
- **Cause.** Only three words kept a statement out of the history.
- **Fix.** The text is recorded up to its first quote, and then without the message, which can repeat a literal. Removing each literal would need balanced quotes.
  The words stay, with `identified`, for passwords without quotes. An unquoted password in a statement that misspells all of them is still recorded.
- **Tests.** `test_history_has_no_literal_of_a_syntax_error` in `tests/clients/test_private_data.py`.
