# A coordinator accepted a store without its last commits

**Found by** the operator tester (a model).

| Symptom | Cause | Fix |
|---|---|---|
| With two coordinators on a new store, the first later accepted an old disk or a returning mount | The second replaced `lineage`, so the first recorded its commits under an id that the store did not have | A store without a commit keeps its id. Each pass of a collector adopts the stored id, if the store has the coordinator's newest version |
| A disk from before the upgrade was accepted, and the right one then refused | A store without `lineage` was not checked, and its new id superseded the recorded one | Such a store must have the recorded version, also before a migration. A missing or damaged id is written again |
| A bucket whose server had started without its disk got a new store, which superseded the real one | Any coordinator created a store in an empty bucket | Not if it has a record of one there. `plimsoll init` still does |

**Cost.** One more read in each pass. It also refused [an upgrade after a rollback](upgrade-after-a-rollback.md), which is fixed.

**Tests.** `test_second_coordinator_ends_no_check_of_the_first`, `test_no_store_is_created_in_a_bucket_that_has_lost_its_disk` and
 `test_disk_from_before_the_upgrade_is_refused` in `tests/store/test_restores.py`.
