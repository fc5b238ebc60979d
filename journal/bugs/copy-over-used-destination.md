# A copy over a used destination replayed the destination's commits

- **Found by** the operator tester (a model).
- **Symptom.** A backup lacked a table that a test of the previous backup had dropped. A restore over the store did not undo `DROP TABLE`.
- **Cause.** The destination's later versions continue the copied log, as do those that the source commits during a copy, and all were accepted. The destination's
  checkpoint was accepted too if the source had none yet, even on a forked log.
- **Fix.** The documented procedure now removes whatever the source lacks, which is exact. For a copy that follows 0.5.0's page, the first start discards the versions after
  `catalog_head` from the first one that names another location than the head's. It deletes a
  checkpoint that is not of the remaining log. Collectors rewrite a head that lags.
- **Failed attempt.** Versions that name this location were discarded too, if a collector had run there. The tester of the fixes (a model) showed that this loses confirmed commits
  of a snapshot whose head lags, since its files are the same as those of a backup that was copied over the store. So that restore needs the new procedure, and with 0.5.0's it still replays the later commits.
- **Cost.** One more read in each pass of a collector.
- **Tests.** `tests/store/test_restores.py`.
