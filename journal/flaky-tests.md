# Flaky tests

A submission of this round was refused for a CI failure whose output is not on record, and its commits are lost. The first two tests had failed before it, so they were examined first.

## `test_hard_limit_refuses_sessions_and_keeps_descriptors_for_the_store`

With a hard limit of 256 files, clients may take 176. Each request to a directory store holds up to three more, and 128 sessions send theirs at once, so the rest sufficed only if requests ended quickly.

| Eight copies at a time on four cores | Failures |
|---|---|
| c4c2470c | 4 of 24, with `EMFILE` |
| Requests take a permit, of which there is one for every 32 files | 0 of 96, in the `edit` profile |

Running the test on quieter cores was rejected: it would have hidden the bug.

## `test_queries_whose_uploads_hang_do_not_wait_for_their_timeouts_in_turn`

A task that waits to upload holds scratch. If the last query gets none until the first has timed out, the first one's retry can overtake it, and it then waits for a second timeout of 42 s.
The first attempts to reproduce this failed: 126 runs at the test's cap of 200 MB passed, also with busy cores and up to 12 queries. A cap of 110 to 125 MB, with 6 or 7 queries, shows it.

| Runs in which every query was retried within 60 s | 110 MB | 115 MB | 120 MB |
|---|---|---|---|
| c4c2470c | 0 of 4 | 2 of 4 | 2 of 4 |
| A delayed upload fails once the turn's holder has had no answer for 5 s | 1 of 4 | 3 of 4 | 4 of 4 |

The remaining case is the known issue `more_writers_than_scratch`. Its likely cause, not confirmed, is that retries take the scratch before the last query gets any.
Letting fresh uploads wait for delayed ones was not built: it adds 15 s to each attempt.

## Races in tests

| Test | Race | Change |
|---|---|---|
| `test_timeline_is_live_and_its_reasons_stay_text` | It expected `0 of 2 finished`, but one worker can claim every split, and the other then finishes. Seen at a load average of 180 | It expects the counts of all three stages, and either count for that one |
| `caches_the_build_rows_that_are_probed_together` | Under revocation, lanes' timing decides whether any case has a hit. Seen at 200 | If several lanes have none, one lane must. That had hits in the same 3 of 10 cases in four runs |
| `test_the_members_of_an_interrupted_pass_share_again`, with the cache | Its group waited for a fill that the competing query starved, and started after 59.9 s, within a wait of 60 s. It failed once at a load of 200. c4c2470c takes 59.7 s too, so this may be what failed the refused submission | An earlier group causes the fill. Its assertions are the same, and it takes 3.5 s. No one else has checked this change |
| Eleven tests of `test_sql_command.py` | `select.select` refuses descriptors from 1,024 on, and their pytest process had that many open from earlier files. Which files a process runs varies. Seen in one of three runs | Every test uses `poll`. The file that leaves the descriptors open was not found |
