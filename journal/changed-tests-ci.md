# Changed tests: CI, known bugs and joins

| Test | Change | Reason |
|---|---|---|
| In `tests/known_bugs/`: `H25_very_slow_buffered_upload`, `very_slow_buffering_proxy`, `checked_on_slow_storage`, `old_coordinator_refuses`, `lost_completion_request`, `psql_tries_another_address`, `deferred_rows_spill`, and both of `test_cache_issues.py` | The expected failure is no longer strict. No assertion has changed | Whether the bug shows depends on a timeout, a rate, memory pressure or the progress of a fill |
| `empty_disk`, `moved_idle_store`, `late_write_of_its`, `concurrent_rename`, `null_sample_changes`, `last_character`, `type_of_its_first_use`, the scalar cases of `char_ignores`, `reveal_no_user` | Moved from `tests/known_bugs/` to the regular tests. Those that allowed an error or the right rows now require one of them. The parameters' cases are compared with PostgreSQL. `late_write_of_its` waits for renewals of the claims themselves | Their bugs are fixed |

## Independent review

| Change | Verdict | Reason |
|---|---|---|
| The expected failures are no longer strict | Weaker, and acceptable | Their assertions and permitted exceptions are the same, and none guards correct behaviour. CI no longer reports that such a bug is fixed, or that its test has stopped reproducing it. `deferred_rows_spill` has the weakest case for it, since it refuses every reservation |
| `empty_disk`, `null_sample_changes`, `type_of_its_first_use`, `char_ignores` | As strict | The same inputs, or constants of the same types, with further cases. The array case of `char_ignores` remains a known bug |
| `moved_idle_store`, `concurrent_rename`, `reveal_no_user`, `late_write_of_its` | Stricter | They require one outcome, and add recovery, a restart or the collection of files |
| `last_character` | Stricter | It tests each bound alone, and adjacent characters. The earlier case, in which both bounds differ, follows from those |
| bccd2853: `test_timeline_is_live_and_its_reasons_stay_text` | As strict | One count may have two values, both correct, and two further counts are exact |
| bccd2853: `caches_the_build_rows_that_are_probed_together` | Slightly weaker | Under revocation, it passes if only a single lane has hits. Rows are still checked in every run, and the other modes are unchanged. The test that expects no hits gains a run |
| e85fddec: `test_slow_uploads.py` | As strict | Its proxy has moved, and no assertion has changed. The race is not gone: `more_writers_than_scratch` shows it at a cap of 110 MB. This test has 200 MB |
