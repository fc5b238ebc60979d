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

## Independent review

| Change | Verdict |
|---|---|
| `every_change_keeps_the_balance...`, `only_a_lasting_weight...` | As strict: the weights are checked where they now apply, and the timeout is checked to the second |
| `the_map_stays_small...` | As strict for each placement |
| `test_bucket_map.py` | As strict. Only the new test has the default timeout, and no real process waits for it to pass |
| `check_bucket_map` | Was weaker: all its conditions got 120 s. Restored to 60 s, except that absent nodes have left the map |
| `test_a_lost_or_added_worker_moves_only_its_share` | Stricter for one worker. The test of both replicas is loose: it allows 35% for about 4% of the buckets, and has no lower limit |
| `test_a_damaged_piece_is_filled_again`, the dropped table, `test_cache_disk.py`, `test_web_page.py` | As strict. Each cache has the same bytes as before |
| The simulation's queries that crash workers, `retry/tests.rs` | Stricter for reported aborts, but weaker overall: no test had a query that ends workers without a report beside neighbours, and real out-of-memory kills failed them all. `a_query_that_kills_workers_without_a_report...` restores that for one submission. **Still weaker** for resubmissions, and in 16 losses instead of 4: [blame](blame.md) |
| `test_restarts.py` | Was weaker: with one thread, it missed that a second aborting thread suppressed the report. A new test covers that. The deleted known bug is now a regular test |
| `faults/rules.py`, `test_faults.py` | Stricter |
| `fills.rs`, the two tests of a fault during a fill | Were weaker: they only read the coordinator's own counter. They now also require a start on the workers. The promise itself is weaker: the start may be a fill's |
| `a_query_that_has_waited_long_for_fills...` | Another requirement, P5, and checked as strictly |
| Not listed: a worker with pieces is left out under 0.125 of the median speed, not 0.3 | A looser limit, which claimed ranges make up for only in plans over the cache. The unit tests of `speed.rs` that had 0.3 keep it for other workers |
| Not listed: `test_a_warm_query_shuffles_only_its_groups` reads both sums in each poll; `test_store_location.py` has one public name fewer; `cache/tests.rs` has no weights | As strict; stricter; as strict |
| Not listed: `test_an_added_worker_moves_only_its_share_after_a_file_is_removed` is deleted | Its regular successor allows no fill |
| By the review: `a_query_fails_at_its_sixteenth_lost_worker...` allows 20 s more for each restart after the eighth loss | Weaker in time, by the backoff. The counts are the same |
