# H23: a catalog commit starved

- **Found by** the store tester (a model).
- **Symptom.** Beside back-to-back DDL, a commit from a more distant coordinator, or a large one, never won a version.
- **Cause.** Every round was a race that the faster transaction won.
- **Fix.** After two lost rounds a transaction writes a ticket in `commit_queue/`, and others defer to older tickets. A ticket that is not
  renewed for 15 s is deleted. The session checks for cancellation in each round, where no commit is in doubt.
- **Cost.** One listing for each round, and two writes for a queued transaction. The ticket of a coordinator that is killed or paused delays the others' commits by up to 15 s, once.
- **Test.** `test_distant_coordinator_commits_beside_a_busy_one` in `tests/store/test_store_recovery.py`.
