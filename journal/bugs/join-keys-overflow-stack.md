# A join on over 1,030 keys aborted each worker that ran it

- **Found by** the tester of the SQL fixes (a model).
- **Symptom.** `TABLE w EXCEPT TABLE w` on 1,100 columns overflowed the stack of a compute thread on one worker after another.
- **Cause.** The join compiled its key comparisons as one nested `AND` for each key, which the planner's limit on depth does not see.
- **Fix.** They are the arguments of one `AND`.
- **Test.** `test_join_on_1600_keys` in `tests/execution/test_worker_limits.py`.
