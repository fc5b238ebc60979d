# Stalled response bodies delay commits for over 60 s

- **Found by** the record tester (a model).
- **Symptom.** Inserts took up to 94 s while 1% of replies stalled after their headers, on a loaded machine. 0.5.0 has it too.
- **Cause.** By reading, a request is no longer sent again once its headers have arrived. Each waiting commit polls, meets a stall of 10 s, and keeps its ticket meanwhile.
- **Not fixed.** No time. A small object's body could be read inside the hedged request.
- **Test.** `stalled_bodies`, which shows it in some runs, in `tests/known_bugs/`, which is expected to fail.
