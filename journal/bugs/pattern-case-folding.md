# A pattern that ignores case matched other letters

- **Found by** the review of the documented differences (a model).
- **Symptom.** `'ſ' ~* 's'` and `'ς' ~* 'σ'` were true, and `'中' ~* '[[:upper:]]'` was false.
- **Cause.** The `regex` crates use Unicode's case folding. PostgreSQL matches the lower and upper case of each character of the pattern, and takes
  `[:upper:]` and `[:lower:]` for `[:alpha:]`.
- **Fix.** The pattern is expanded by that rule, and compiled without folding.
- **Test.** `test_pattern_that_ignores_case` and the test after it, in `tests/sql/test_postgres_values.py`.
