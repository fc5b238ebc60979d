# A replaced file under a shared pass excluded healthy workers

- **Found by** the core tester (a model).
- **Symptom.** One member failed with 40001, correctly. The worker that reported it stayed out for 8 s, and four times as long at each recurrence.
- **Cause.** Every member of the pass got a copy of the report, and each copy counted as another query's evidence against the worker.
- **Fix.** The members of the failing query's last group do not count.
- **Test.** `test_damaged_file_of_one_member_excludes_no_worker` in `tests/faults/test_restarts.py`.
- **The same mistake.** A query that was cancelled before its retry kept its report too. Only a query that succeeds elsewhere now keeps it:
  `a_cancelled_query_withdraws_its_storage_report` in the simulation.
