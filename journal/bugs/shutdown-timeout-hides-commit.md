# A write that committed at `--shutdown-timeout` got a connection error

- **Found by** the clients tester (a model).
- **Symptom.** Two writes lost their connections, and their rows were in the table.
- **Cause.** The coordinator exited 1 s after the timeout, also during a commit. A session was closed before it read its `Sync` or its pool's reset, and a Flight SQL statement could begin its commit after the timeout.
- **Fix.** After the timeout no commit begins, on either port. The exit waits for the requests that have begun one, and their sessions may finish and clean up.
- **A first attempt** required the `Sync` to be the next message. The tester of the fix (a model) found that pg8000 sends a `Flush` before it.
- **Cost.** A shutdown can take 20 s longer. A commit that the store delays beyond that still has an unknown outcome.
- **Test.** `test_commit_that_outlasts_the_shutdown_timeout_is_confirmed` in `tests/clients/test_shutdown.py`. Its three drivers fail it on 6c920124. With 11 kinds of client and a timeout of 10 ms, 21 committed writes got an error in 40 shutdowns of that build, and none in 80 of the fix.
- **A regression,** found by a later tester (a model). A pipeline that had committed, and then paused in another transaction or after an error, still counted as confirming, so the exit waited the whole 20 s.
  After the timeout, a session whose replies are all flushed now ends 2 s after the last has arrived, as an idle one does. One that has sent neither `Flush` nor `Sync` has not learnt its outcome, and keeps the 20 s.
  Test: `test_confirmed_commit_does_not_extend_a_shutdown`.
