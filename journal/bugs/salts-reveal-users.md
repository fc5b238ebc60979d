# The salts of two coordinators reveal which users exist

- **Found by** the fixer of the logins (a model).
- **Symptom.** A user has the same SCRAM salt on every coordinator, and an unknown name a different one on each.
- **Cause.** The key of the made-up salts is random in each process.
- **Fix.** The key is the 64-bit nonce of the catalog's first version, which is shared, survives restores, and needs no new object.
- **Rejected.** The administrator's password, which any client could then guess offline. The lineage id changes at a restore, and the oldest user's id at a `DROP USER`.
- **Limit.** A coordinator uses a key of its own until it has read that version, and always if the store has lost it.
- **Test.** `reveal_no_user` in `tests/clients/test_authentication.py`, which failed without the fix.
