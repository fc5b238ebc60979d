# A backup that was copied over its store kept the later commits

- **Found by** the operator tester (a model); the third case by the store's fixer (a model).
- **Symptom.** A restore that deleted only `probe` started without an error, and had not undone the commits after the backup.

| Case | Cause | Fix |
|---|---|---|
| The store then got another path | Only versions that named the present URL were refused | `lineage` has the URL at which a coordinator last ran, and versions that name it are refused too |
| The backup had no `checkpoint` | The store's own checkpoint counted as evidence that the later versions had been copied | Only `catalog_head` counts |
| The backup preceded the migration | The check did not run on format 1, and the replay followed the old seal | It runs on both formats |
| The store had moved, and committed at both locations (found by the tester of this fix, a model) | The versions of the second location were discarded before the check, so those of the first stayed | The check precedes a discard that would keep a change |

- **Rejected.** Dropping the comparison of URLs. That refuses a backup under load at a destination where an earlier one was tested, which 0.5.0 documents.
- **Cost.** A snapshot whose head lags its checkpoint has the same bytes as the second case, so it is refused until `catalog_head` is deleted. So is a backup under load at a destination
  that only 0.5.0 has tested, since that wrote no URL.
- **Tests.** In `tests/store/test_restores.py`: `test_restore_that_leaves_later_commits_is_refused`, `test_backup_from_before_the_migration_over_its_store_is_refused`,
  `test_backup_over_a_store_that_has_moved_and_committed_since_is_refused` (each failed without its fix) and, for the rejected fix,
  `test_backup_under_load_opens_where_an_earlier_one_was_tested`.
