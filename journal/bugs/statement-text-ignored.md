# Parts of statements were ignored

- **Found by** a reader of the history, and the known, store and reports testers (all models).
- **Symptom.** `CREATE INDEX` without a semicolon skipped the next statement. `VACUUM` took any option, and `TABLE t COMMIT` took the word for an alias.
  `RETURNING` accepted set-returning functions and `FROM ... UNION`, and read a table instead of the statement's CTE. An external column's `char(n)`, `varchar(n)` and `timestamp(p)` had no effect, and `PARTITIONED BY` could name a missing column.
  A column from `numeric(5,-2)` neither rounded nor limited its values.
- **Cause.** The parser discarded text, or inserted it unchecked into another statement. Two paths lacked the checks of `CREATE TABLE` on types.
- **Fix.** `CREATE INDEX` has a whole grammar, and discarding text is a compiler warning. The rest is refused by name. `RETURNING` is a second query, so it could only have evaluated a CTE again, perhaps to other rows.
  External tables that already have such types are read as before.
- **Tests.** `ignored_statements`, `returning_lists` and `test_absent_feature_is_refused` in `tests/sql/test_statement_forms.py`.
