# M6: a replaced unnamed portal entered the history as failed

- **Found by** the tester of the history's fixes (a model).
- **Symptom.** A driver stopped fetching a statement's rows and ran its next statement. If the coordinator was killed just afterwards, the history said `failed`.
- **Cause.** `Bind` and `Query` dropped the old unnamed portal, without waiting for the store to record its end as `Close` does.
- **Fix.** All three call `close_portal`.
- **Test.** `test_replaced_unnamed_portal_is_recorded_as_finished` in `tests/store/test_delivery_history.py`. Its three cases fail on 3497725.
