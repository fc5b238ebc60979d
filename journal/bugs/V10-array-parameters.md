# V10: `= ANY($1)` dropped its cast, trimmed elements and could drop an aggregate

- **Found by** the clients tester (a model).
- **Symptom.** `weight = ANY($1::real[])` found nothing; an element lost a trailing no-break space; `max(id) = ANY($1)` with an empty array returned a row for each input row.
- **Cause.** The binder skipped casts and replaced the comparison by a constant, and the array parser trimmed Unicode white space. Array literals had the last two mistakes too.
- **Fix.** The parameter becomes an array literal whose elements carry the casts. An empty array keeps its left operand. Only ASCII white space is trimmed.
  Flight SQL accepts every list layout, and refuses nested values, lists of over 131,072 elements and times with a fraction of a microsecond, which it truncated.
- **Tests.** `test_array_parameter_behaves_as_a_literal` in `tests/clients/test_postgres_protocol.py`, and the parameter tests in `tests/clients/test_flight_sql.py`.
