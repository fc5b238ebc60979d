# A coordinator kept a wrong version of a Delta table

**Found by** the record tester (a model). The tests are in `tests/lake/test_delta.py`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A table that was replaced just after a commit stayed mixed with its predecessor | The kernel listed the log again after the cached version's commit was checked | That commit is checked again afterwards, at one more listing for each new version | `test_table_that_is_replaced_between_two_listings_is_not_mixed` |
| The newest commit was lost, its checkpoint remained, and the previous version was read | A cached version skips new checkpoints | The log is read anew if that gives less than the listing's last version | `test_version_that_only_a_checkpoint_has_is_read` |
| A JSON checkpoint that was truncated between lines gave fewer rows | It is valid | It must have the size that `_last_checkpoint` states | `test_hint_shows_a_truncated_json_checkpoint` |
