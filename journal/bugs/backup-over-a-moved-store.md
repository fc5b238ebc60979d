# A backup over a moved, idle store replays later commits

- **Found by** the operator tester (a model).
- **Symptom.** If the documented deletions are omitted, the coordinator starts and a later `DROP` stays in effect.
- **Cause.** The move rewrites the URL in `lineage` and commits nothing, so the later versions seem to have been committed during the copy.
- **Fix.** A start at another URL than `lineage` has commits an empty transaction. Doing that where `lineage` is rewritten would commit in each pass, if two coordinators mount the store at different paths.
- **Limit.** A store that 0.6.0 has moved has no such version until its next commit.
- **Test.** `moved_idle_store` in `tests/store/test_store_lineage.py`, which failed without the fix.
