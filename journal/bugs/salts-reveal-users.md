# The salts of two coordinators reveal which users exist

- **Found by** the fixer of the logins (a model).
- **Symptom.** A user has the same SCRAM salt on every coordinator, and an unknown name a different one on each.
- **Cause.** The key of the made-up salts is random in each process.
- **Not fixed.** No time. The key must be shared. One that derives from the administrator's password would let any client guess that password offline.
- **Test.** `reveal_no_user` in `tests/known_bugs/`, which is expected to fail.
