# A long string in a few joined rows spilled all the others

- **Found by** the planner tester (a model).
- **Symptom.** An aggregate over 2 MB of data exceeded a spill quota of 1 GB.
- **Cause.** A row that needed more scratch than its task had was deferred to pages, with all later rows of the task. Each stored its own copy of the value that the join or `unnest` had shared.
- **Fix.** The projection or filter reserves the difference and continues, as a join's condition does. It defers only if the pool refuses.
- **Cost.** None. If the pool refuses, the copies are still spilled, which stays a known issue: pages cannot share a value.
- **Test.** `test_long_string_of_a_few_expanded_rows_spills_no_others` in `tests/execution/test_worker_limits.py`.
