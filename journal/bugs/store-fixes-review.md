# Gaps in the first fixes of the store

**Found by** the tester of the store's fixes (a model). The tests are in `tests/session/`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mirror of a restored store replayed the abandoned versions | They continue the log until the restored store commits | The first start on a backup commits an empty version | `test_backup_over_that_of_another_lineage_restores_only_its_own` |
| An earlier release's table over `exports/` did not follow the store without a checkpoint | Its version has no URL | Any later version's URL moves it. A backup from before the upgrade has none, and the docs give the remedy | None for the old table |
| Three wide exports failed with 53200 | Each grew in mid-file, without waiting | The expected footer is reserved first, and growth waits 10 s | `test_concurrent_exports_of_wide_rows_wait_for_their_memory` |
| A paused coordinator's `COPY` stayed failed on another coordinator | Only the store had the later record | The collector looks for it for an hour | `test_queued_query_outlasts_a_pause_of_its_coordinator` |
| One of two coordinators that started on a backup exited | Both renamed a version | A missing one is ignored | None, since it is a race |
