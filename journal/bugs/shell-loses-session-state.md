# The shell ran a statement without the lost session's state

- **Found by** the clients tester (a model). The case of a transaction was found while fixing it.
- **Symptom.** After `set_config('search_path', ...)` and a lost connection, `TRUNCATE` emptied another schema's table. The name of a lost temporary table meant a permanent one.
  If a transaction had been open too, `ROLLBACK; TRUNCATE t` ran even after `SET`.
- **Cause.** Only `SET` counted as state, and the loss was reported only if no transaction was open.
- **Fix.** `changes_session_state` also finds `set_config` and temporary relations. The loss is remembered, also over further reconnections, until a statement has failed for it.
- **Tests.** `test_first_statement_after_the_loss_of_session_state_fails`.
