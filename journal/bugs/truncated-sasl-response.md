# A truncated SASL response panics its connection's task

- **Found by** the tester of the last fixes (a model).
- **Symptom.** The connection closes without 08P01, and the log has a panic. The coordinator goes on. 0.5.0 has it too.
- **Cause.** By reading, pgwire's `into_sasl_initial_response` does not check the announced length.
- **Not fixed.** No time. `authenticate` could check it first.
- **Test.** `truncated_sasl` in `tests/known_bugs/`, which is expected to fail.
