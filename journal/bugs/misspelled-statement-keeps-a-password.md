# The history kept the unquoted password of a misspelled statement

- **Found by** the access tester (a model).
- **Symptom.** `ALTER USR ada PASSWD secret` was listed whole.
- **Cause.** Only a quote or a correctly spelled keyword marked a statement as sensitive.
- **Fix.** A statement with a syntax error is listed beyond its third word only if it is recognizable as a query, or as one on a table or view.
- **Cost.** The history has less of a query whose first word is misspelled. A password still reaches it if the semicolon before its statement is missing too.
- **Tests.** `test_history_has_no_literal_of_a_syntax_error` in `tests/clients/test_private_data.py`.
