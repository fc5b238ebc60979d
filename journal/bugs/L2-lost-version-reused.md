# L2: the number of a lost catalog version was reused

- **Found by** the store tester (a model).
- **Symptom.** The store lost a recent version that a second coordinator had not read. That one committed under the lost number, and its
  collector deleted a confirmed table's files. Nobody reported a loss.
- **Cause.** A missing version looks like the end of the log. Gaps were looked for once a minute, and versions did not name their parents.
- **Fix.** A transaction records its parent's nonce, and `catalog_head` is overwritten after each commit. Every commit and collector pass
  checks the head and the version after the next. This also detects the loss of the newest versions after a restart, and two lineages
  in one backup. Checking only version n + 2 would miss two adjacent losses. The fields are additive, so the format stays 1.
- **Cost.** A commit makes three more parallel reads and one more write.
- **Tests.** In `tests/store/test_store_recovery.py`: `test_number_of_a_lost_version_is_not_reused`,
  `test_loss_of_the_newest_version_is_noticed_after_a_restart`, `test_backup_over_that_of_another_lineage_restores_only_its_own`.
