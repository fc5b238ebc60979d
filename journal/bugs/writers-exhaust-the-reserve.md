# Writers beside a full store exhausted its reserve

- **Found by** the tester of recorded histories (a model).
- **Symptom.** While sessions kept inserting into a full store, the fourth `DROP TABLE` and all later ones failed with 40003.
- **Cause.** Each drop uses a block of the reserve. That was rewritten only once a minute, and the writers had taken the freed space by then.
- **Fix.** The collector rewrites the reserve right after it has deleted a table's files.
- **Cost.** One listing for each pass that deletes files. The writers get up to 1.5 MiB less of the freed space.
- **Limit.** The collector still races with the writers, so one that fills the freed space within milliseconds can win.
- **Test.** `test_reserve_is_rewritten_in_the_pass_that_deletes_a_table` in `tests/store/test_reserve.py`.
