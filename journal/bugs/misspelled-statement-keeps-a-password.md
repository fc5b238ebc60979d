# The history kept the unquoted password of a misspelled statement

- **Found by** the access tester (a model).
- **Symptom.** `ALTER USR ada PASSWD secret` was listed whole.
- **Cause.** Only a quote or a correctly spelled keyword marked a statement as sensitive.
- **Fix.** A statement with a syntax error is listed beyond its third word only if it is recognizable as a query, or as one on a table or view.
- **A second fix.** If the preceding semicolon was missing too, the statement counted as part of a query. The text now also ends after three consecutive words that are no keywords of a query, as a verb, `USER` and a name are. Six new cases fail on 6c920124.
- **Cost.** The history has less of a query whose first word is misspelled, or that has such words.
- **Tests.** `test_history_has_no_literal_of_a_syntax_error` in `tests/clients/test_private_data.py`.
- **Not a bug:** `SELECT (1) SET PASSWD = word` and `PASSWD word` are listed whole. Each needs a misspelled keyword, an unquoted password, and a syntax that names no user and sets no password when it is spelled correctly.
  Of 15 other attempts, among them `SET PASSWORD = 'word'`, `SET PASSWD = word` and `SELECT (1) ALTER USR ada SET PASSWD = word`, none was listed with its password.
