# A commit that outlasted an outage was confirmed on an old disk

- **Found by** the operator tester (a model).
- **Symptom.** A bucket returned from an outage with an earlier state. A waiting `COMMIT` was confirmed there, and was gone when the real disk returned.
- **Cause.** The previous version was verified only before the write, which is repeated for 30 s.
- **Fix.** A response to the write, or to its read-back, counts only if the store then has the previous version. Otherwise the write is repeated, and ends in 40003.
- **Cost.** One more read for each commit.
- **Test.** `test_commit_that_outlasts_an_outage_is_not_confirmed_on_an_old_disk` in `tests/store/test_failed_requests.py`.

## A lost write of the checkpoint

The same tester removed the last checkpoint and a version that it had included. The running coordinator trusted its memory of the checkpoint, so it neither noticed nor
wrote another, and no coordinator could start afterwards. An idle coordinator now reads the checkpoint once a minute, and rewrites one that is behind.
The test is `test_lost_write_of_the_checkpoint_is_repeated` in `tests/store/test_restores.py`.
