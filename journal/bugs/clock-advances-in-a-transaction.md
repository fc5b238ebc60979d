# `now()` advanced inside a transaction

- **Found by** the review of the documented differences (a model).
- **Symptom.** Two statements of one transaction had different values of `now()` and `current_date`, so two tables that were cut at `now()` could overlap.
- **Cause.** Each planning of a statement read the clock, and every clock function was the same call.
- **Fix.** A transaction records when its first statement begins, which for a block is `BEGIN`. It is not the first `Parse`, because a driver can
  prepare a statement long before it runs it. `statement_timestamp()` and `clock_timestamp()` are the statement's start. No plan is cached.
- **Test.** `test_clock_is_fixed_for_a_transaction` in `tests/sql/test_postgres_values.py`.
