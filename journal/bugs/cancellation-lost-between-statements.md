# A cancel request was lost between the statements of a message

- **Found by** a later clients tester (a model). The waits that ignored cancellation are the session's part of H12 and H23.
- **Symptom.** After a cancel request, the remaining `DROP`s of a message ran and committed.
- **Cause.** Each statement and protocol message replaced the interrupt, and only selected waits observed it.
- **Fix.** One trigger covers a request, and one deadline a statement, from parsing to its last row. The statement's future is dropped as a whole, unless it has begun to commit.
  A commit checks again after each round that it loses.
- **Tests.** `test_cancellation_between_statements_stops_their_request` and `test_commit_that_waits_for_its_turn_obeys_the_timeout` in `tests/clients/test_cancellation.py`.
