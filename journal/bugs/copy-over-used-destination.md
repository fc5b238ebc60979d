# A copy over a used destination replayed the destination's commits

- **Found by** the operator tester (a model).
- **Symptom.** A backup lacked a table that a test of the previous backup had dropped. A restore over the store did not undo `DROP TABLE`.
- **Cause.** The destination's later versions continue the copied log, as do those that the source commits during a copy, and all were accepted. The destination's
  checkpoint was accepted too if the source had none yet, even on a forked log.
- **Fix.** The documented procedure now removes whatever the source lacks, which is exact. For a copy that follows 0.5.0's page, the first start discards the versions after
  `catalog_head` from the first one that names another location than the head's, or that names this location if `reserve/` shows that a collector has run here. It deletes a
  checkpoint that is not of the remaining log. Collectors rewrite a head that lags, so that it is a close bound.
- **Limit.** With 0.5.0's procedure, a restore over the store itself ends at the copied head. If that lagged when it was copied, the last commits are among the discarded ones, which are logged and kept.
- **Cost.** One more read in each pass of a collector.
- **Tests.** `tests/store/test_restores.py`.
