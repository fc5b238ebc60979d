# A long string in a few joined rows spilled all the others

- **Found by** the planner tester (a model).
- **Symptom.** An aggregate over 2 MB of data exceeded a spill quota of 1 GB.
- **Cause.** A row that needed more scratch than its task had was deferred to pages, with all later rows of the task. Each stored its own copy of the value that the join or `unnest` had shared.
- **Fix.** The projection or filter reserves the difference and continues, as a join's condition does. It defers only if the pool refuses.
- **Second fix.** If the pool refuses, a deferred row stores a flag for a string of at least 128 bytes that the previous row has too. The writer keeps only a randomly seeded
  128-bit hash of it, and the reader keeps the previous row in spillable pages between its steps.
- **Failed attempt.** Comparing addresses too. A join copies the string for each row.
- **Still open.** Long values that alternate. The reader would need random access to them.
- **Tests.** `test_long_string_of_a_few_expanded_rows_spills_no_others` and `test_deferred_rows_*` in `tests/execution/test_worker_limits.py`.
