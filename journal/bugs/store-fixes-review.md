# Gaps in the first fixes of the store

**Found by** the tester of the store's fixes (a model). The tests are in `tests/session/`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A mirror of a restored store replayed the abandoned versions | They continue the log until the restored store commits | The first start on a backup commits an empty version | `test_backup_over_that_of_another_lineage_restores_only_its_own` |
| An earlier release's table over `exports/` did not follow the store without a checkpoint | Its version has no URL | Any later version's URL moves it. A backup from before the upgrade has none, and the docs give the remedy | `test_earlier_releases_table_over_an_export_follows_the_store` |
| Three wide exports failed with 53200 | Each grew in mid-file, without waiting | The expected footer is reserved first, and growth waits 10 s | `test_concurrent_exports_of_wide_rows_wait_for_their_memory` |
| A paused coordinator's `COPY` stayed failed on another coordinator | Only the store had the later record | The collector looks for it for an hour | `test_queued_query_outlasts_a_pause_of_its_coordinator` |
| A dropped table stayed on a full store that served queries | Its timeout counted only writable time, and other writes used the reserve | It also counts while the store is full | `test_dropped_table_is_deleted_after_other_writes_have_used_the_reserve` |
| 150 concurrent commits on S3 took eight times longer | Every waiter polled the store | Those of one process take turns in memory | None, since it is only speed |
| One of two coordinators that started on a backup exited | Both renamed a version | A missing one is ignored | None, since it is a race |

Two cases with [backups of earlier releases](backups-of-earlier-releases.md) stay open.
