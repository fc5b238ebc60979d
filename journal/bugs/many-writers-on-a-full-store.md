# Writes wait for minutes beside many writers on a full store

- **Found by** the operator tester (a model).
- **Symptom.** With 48 writers on a loaded machine, one write ran for over 132 s, and a dropped table was freed after 121 s. Nothing was lost. 0.5.0 has it too.
- **Cause.** By reading, the waits in the commit queue have no deadline, and the collector commits through that queue before it deletes.
- **Not fixed.** No time. It needs one deadline for a whole commit on a full store.
- **Test.** `beside_many_writers`, which shows it in some runs, in `tests/known_bugs/`, which is expected to fail.
