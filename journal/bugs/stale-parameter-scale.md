# A prepared statement kept the scale of an earlier parameter

- **Found by** the clients tester (a model).
- **Symptom.** After `SELECT price * ?` had run with 1.1, JDBC failed to decode its result for 1.075, or reported too small a scale.
- **Cause.** A parameter is bound as a literal, so its value decides the column's scale. That was sent to the client, but not verified in a statement with parameters.
- **Fix.** If a parameter can reach an output, no precision or scale is sent, as for any expression in PostgreSQL. Otherwise they are sent and verified.
  The first version omitted them for the whole statement, which the tester of the server's fixes (a model) reported. It now does so only if the parameter is nested.
- **Tests.** `test_scale_is_described_unless_a_parameter_may_decide_it` and the next in `tests/clients/test_postgres_messages.py`. Both fail on 3497725.
