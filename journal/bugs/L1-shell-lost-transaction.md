# L1: the shell continued a lost transaction in autocommit mode

- **Found by** the store tester (a model).
- **Symptom.** After a coordinator's restart inside `BEGIN`, the next `DROP TABLE` committed by itself and `COMMIT` succeeded. The table and its copy were gone.
- **Cause.** `run_shell_input` reconnected and ran the input, with no record of the transaction.
- **Fix.** The client tracks the transaction's state from each statement's keywords and outcome, because `tokio-postgres` exposes neither
  the status nor the tag. After a reconnection it refuses statements until `ROLLBACK` or `COMMIT`, and a `COMMIT` that rolls back is an error. If the lost
  session had changed settings, the first statement fails. The loss of only the monitor connection no longer ends the session.
- **Tests.** `test_shell_does_not_continue_a_lost_transaction_or_session` and `test_commit_of_a_failed_transaction_is_an_error` in `tests/clients/test_sql_command.py`.
