# `INSERT ... VALUES ($1) RETURNING $1 / 2` divided as integers

- **Found by** the clients tester (a model).
- **Symptom.** Without a `Describe`, an untyped `5` for a float column returned 2 instead of 2.5.
- **Cause.** `Bind` infers types only for a statement with a repeated parameter, and that check did not read `RETURNING`.
- **Fix.** Any parameter in `RETURNING` makes `Bind` infer the types, as `Describe` does.
- **Test.** Three cases of `test_parameter_has_the_value_that_it_has_in_postgres`.
