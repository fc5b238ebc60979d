# A failed inference made every untyped parameter `text`

- **Found by** the clients tester (a model), as a regression of the fix that binds a `text` parameter as `text`.
- **Symptom.** Beside `TIMESTAMP AS OF $1` or `query_result($1)`, a repeated date parameter failed with 42883, and `jsonb || $2` concatenated text. asyncpg could not use a parameter in `AS OF` at all.
- **Cause.** If a statement could not be planned with placeholders, all its parameters fell back to `text`. `AS OF` refused a placeholder, and the NULL with which a statement is described.
- **Fix.** After a failed inference, parameters stay untyped and bind as quoted literals, although the client is told `text`. A table whose version has no value yet is described with its latest columns.
- **Tests.** `test_parameters_are_quoted_literals_if_their_types_cannot_be_inferred` in `tests/clients/test_parameter_types.py`, and `test_version_parameter_leaves_the_types_of_other_parameters` in `tests/lake/test_versions.py`.
