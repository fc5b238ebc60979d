# A start-up option overrode a read-only default

- **Found by** the access tester (a model).
- **Symptom.** After the start-up option `transaction_read_only=off`, `SET default_transaction_read_only = on` did not stop a write.
- **Cause.** The option became the session's own value, which takes precedence.
- **Fix.** A session discards that option.
- **Tests.** `test_start_up_option_does_not_override_a_read_only_default` in `tests/clients/test_private_data.py`.
