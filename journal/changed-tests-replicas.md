# Tests changed for replicas and blame

| Test | Change | Reason |
|---|---|---|
| `bucket_map.rs`, `every_change_keeps_the_balance...` | Its changes no longer include weights. A new test checks the same balance and movement for an execution's weights | The map has no weights |
| `bucket_map.rs`, `the_map_stays_small...` | Twice the bytes | The map has two placements |
| `buckets.rs`, `only_a_lasting_weight_enters_the_map` | Replaced by `only_a_lasting_absence_or_a_new_node_changes_the_map` | No weight enters the map |
| `test_bucket_map.py` | The coordinators have `--node-absence-timeout=0s`, and the map is read from `bucket_maps/`. A new test uses the default timeout | An absent worker now stays in the map for a minute |
| `faults/checker.py`, `check_bucket_map` | It waits for that minute too | The same |
| `test_partition_cache.py`, `test_a_lost_or_added_worker_moves_only_its_share` | Replaced by tests that allow no fill at all, and by one of the loss of both replicas with the old limit | Replicas |
| `test_partition_cache.py`, `test_a_damaged_piece_is_filled_again` | It runs with one caching worker. A new test damages one of two replicas | The other replica would serve the retry |
| `test_partition_cache.py`, the dropped table | It finds the table's files by name instead of counting all | Transfers add files |
| `test_cache_disk.py` | Only the first of its two workers has a cache, so `large` has half the rows, and the capacity is the maximum. A new test hangs one of two replicas | The other worker would serve every query |
| Simulation: each test of a query that crashes workers, in `crashes.rs`, `recovery.rs` and `scenarios.rs` | The worker reports the abort, and the query must fail at the third, not the fourth, with no extra attempt. It is resubmitted six times, not three | A kill without a report now stands for a lost machine. A new test requires that such a query fails at the 16th |
| `retry/tests.rs` | Cases of aborts replace those of crashes and quarantines | The quarantine is deleted |
| `test_restarts.py`, three tests of crashes and quarantines; `known_bugs/test_crash_issues.py` | Replaced by a query that really aborts one and four workers, six times beside neighbours, and by eight kills that fail nothing | They stood in for aborts with `SIGKILL` |
| `faults/rules.py`, `test_faults.py` | Four kills no longer permit an error | Stricter |
| Simulation, `fills.rs`: the two tests of a fault during a fill | They require the second attempt in the same time, but that may be the fill's | A restart now waits for its fills |
| Simulation, `a_query_that_has_waited_long_for_fills...` | Reversed: the query must await the further fills | P5 |
| `test_web_page.py`, the incomplete table | It kills all workers but the last of three or more | One loss leaves a replica |
