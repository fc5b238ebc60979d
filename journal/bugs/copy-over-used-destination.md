# A copy over a used destination replayed the destination's commits

- **Found by** the operator tester (a model).
- **Symptom.** A backup lacked a table that a test of the previous backup had dropped. A restore over the store did not undo `DROP TABLE`.
- **Cause.** The destination's later versions continue the copied log, as do those that the source commits during a copy, and all were accepted. The destination's
  checkpoint was accepted too if the source had none yet, even on a forked log.
- **Fix.** The documented procedure now removes whatever the source lacks, which is exact. For a copy that follows 0.5.0's page, the first start discards the versions after
  `catalog_head` from the first one that names another location than the head's. It deletes a
  checkpoint that is not of the remaining log. Collectors rewrite a head that lags.
- **Failed attempt.** Versions that name this location were discarded too, if a collector had run there. The tester of the fixes (a model) showed that this loses confirmed commits
  of a snapshot whose head lags, since its files are the same as those of a backup that was copied over the store.
- **Second fix.** Since the two states are equal, a coordinator now refuses both, and names what to delete for either outcome. It does so if the store has no `probe` but a collector's `reserve/`, and a change
  that was committed at this location is later than both `catalog_head` and `checkpoint`. Change times were rejected as evidence: a snapshot that is restored by a copy has them in any order.
- **Open.** If the backup had no checkpoint, as in a store's first minute, the store's own stays. A snapshot with a lagging head has the same state and starts, so that restore keeps the later commits.
- **Cost.** One more read in each pass of a collector. A snapshot that was taken between a commit and the write of its head needs one more step.
- **Tests.** `tests/store/test_restores.py`.
