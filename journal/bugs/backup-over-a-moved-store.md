# A backup over a moved, idle store replays later commits

- **Found by** the operator tester (a model).
- **Symptom.** If the documented deletions are omitted, the coordinator starts and a later `DROP` stays in effect.
- **Cause.** The move rewrites the URL in `lineage` and commits nothing, so the later versions seem to have been committed during the copy.
- **Not fixed.** No time. An empty commit after a move might fix it.
- **Test.** `moved_idle_store` in `tests/known_bugs/`, which is expected to fail.
