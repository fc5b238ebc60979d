# V28: settings that were ignored, and wrong catalog functions

- **Found by** the testers of clients, the store and SQL suites (models).
- **Symptom.** `DateStyle = 'ISO, YMD'` was ignored. `SHOW transaction_read_only` missed the default, and `RESET ALL` and `DISCARD ALL` lifted `READ ONLY`. `'PARCELS'::regclass` was NULL,
  `regclass::text` a number, and `pg_size_pretty` always bytes. A subquery of an empty catalog relation became NULL under `ALL` or with `ORDER BY count(*)`. A SCRAM verifier became the password.
- **Cause.** Each was accepted with only part of its meaning.
- **Fix.** A transaction fixes its mode when it begins, and cannot become writable after a query. `regclass` parses its name, fails for a literal that names nothing, and
  becomes a name when it is returned or cast to text. Pruning keeps aggregated and quantified subqueries. Refused now: that date style, verifiers,
  repeated options, and `DISCARD ALL` in a transaction block.
- **Limit.** `regclass` is still an integer or a text, not a type, so a subquery's `regclass` column shows its id.
- **Tests.** `test_refused_statement` and `test_default_mode_applies_when_a_transaction_begins` in `tests/clients/test_postgres_protocol.py`, and `test_catalog_expression` in `tests/clients/test_clients.py`.
