# L5: a live backup could have a gap in `catalog/`

- **Found by** the store tester (a model).
- **Symptom.** No coordinator started on the copy.
- **Cause.** A directory is listed in hash order, so a listing during two commits can have only the second.
- **Fix.** The gap must be told from a loss (L2). `catalog_head` is copied first, so a gap up to it is a loss. A later one is accepted only
  in a store that has no `probe`, which a backup omits and every coordinator writes. The versions after it are renamed, not deleted.
  Repeating earlier transactions in each version was rejected, since a gap has no bounded length.
- **Tests.** `test_backup_under_load_restores_on_the_other_kind_of_store` and `test_backup_that_lacks_an_earlier_version_is_refused` in
  `tests/store/test_store_recovery.py`.
