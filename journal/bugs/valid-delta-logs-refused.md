# Two readable Delta logs were reported as corrupt

**Found by** the lake tester (a model).

| Log | Cause | Fix |
|---|---|---|
| `_last_checkpoint` names a checkpoint that is gone | The kernel trusts the hint | The log is read again without it, and must then start at a checkpoint or at version 0, and reach the hint's version. The tester of the fix (a model) found that it first gave old rows without the latter |
| `restore()` of deltalake 0.22 to 0.25 | It commits empty lists of features under protocol versions that have none | They are removed before the kernel reads the commit |

**Tests.** `test_hint_may_name_a_missing_checkpoint_if_the_log_is_complete` and `test_empty_feature_lists_of_a_restore_are_accepted` in `tests/lake/test_delta.py`.
