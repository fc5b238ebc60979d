# H1: a full store stayed full

- **Found by** the store and record testers (models).
- **Symptom.** One large result filled the store. Its parts stayed, every query got 40003, and no coordinator started.
- **Cause.** Each deletion needed a tombstone or a catalog version first, and start-up needed a write.
- **Fix.** Whoever knows that parts cannot be published deletes them without a write: an unfinished writer, a retry, and the query's
  coordinator before publication starts. Nobody can know that of a lost coordinator's query, whose commit may be in doubt, so `reserve/`
  makes room for the tombstone, and for `DROP TABLE`. Start-up tolerates a full store.
- **Cost.** 1.5 MiB in each store. A store that stays over its limit by more than that needs an operator.
- **Tests.** `tests/store/test_full_store.py`, and `a_writer_deletes_earlier_attempts_and_its_own_unfinished_parts` in the store crate.
