# False errors of drivers and of statements

Found by the clients and SQL testers (models).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| ADBC could not run `INSERT ... RETURNING` or `set_config` | It wraps them in `COPY`, which took only a query | `COPY TO STDOUT` takes both | `test_adbc_runs_statements_that_it_wraps_in_copy` |
| ADBC listed no tables under another database name | It looks for that name in `pg_database` | `pg_database` has it as a second row | `test_adbc_lists_tables_under_any_database_name` |
| JDBC's `getSQLKeywords` failed | `pg_get_keywords` was missing | It lists the words that need quotes | `test_keywords_are_listed_as_for_jdbc` |
| `DESCRIBE system.users` failed | It read `pg_attribute`, which lacks system tables | A built-in relation is described by its query | `test_builtin_relation_can_be_described` |
| `plimsoll sql` refused a self-signed certificate | webpki refuses a CA's certificate as a server's | It is accepted if `--tls-ca` has exactly it, and its dates and name are valid | `tests/clients/test_certificates.py` |
| An upload failed with 54000 if a volatile default had several kilobytes | A batch's length ignored the defaults | Samples of them limit it, and are reserved. One that is only rarely large can still fail a batch | `test_volatile_default_may_have_several_kilobytes` |
| A read-only transaction could not insert into a temporary table | Every write was refused | `INSERT` and `COPY FROM` check their target | `test_read_only_transaction_adds_rows_only_to_a_temporary_table` |
| `WITH DATA` and `AND NO CHAIN` were syntax errors | They were not parsed | They are. A first attempt also matched a CTE named `data`, so only the last words count | `optional_clauses` in `tests/sql/test_statement_forms.py` |

These are absent features, and stay so:

- `AND CHAIN` and `WITH RECURSIVE` are refused by name with 0A000 (`test_absent_feature_is_refused`). asyncpg's own recursive query for array types has a replacement, and works.
- Channel binding for RSA-PSS, or ECDSA with SHA-512. pgwire computes the certificate's hash itself, and knows neither, so it would take a SCRAM exchange of our own.
  The server does not offer the mechanism, and a client that requires it says so (`test_channel_binding_depends_on_the_signature_algorithm`).
