# A message's last command tag preceded its commit

- **Found by** the clients tester (a model).
- **Symptom.** A message of several statements got all its tags, and then the error of its commit.
- **Cause.** The commit ran with `ReadyForQuery`.
- **Fix.** As in PostgreSQL, it runs before the last tag.
- **Tests.** `test_last_tag_of_a_message_follows_its_commit` in `tests/clients/test_postgres_messages.py`.
