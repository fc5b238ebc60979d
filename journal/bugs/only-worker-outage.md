# Open: an outage of the only worker fails its queries

- **Found by** the review of the promises (a model). 73f8706 has the same timeout.
- **Symptom.** One fault of one worker should cause no client error. If the only worker is down for over 10 s, its queries fail with 53000.
- **Cause.** `WORKER_WAIT_TIMEOUT` in `scheduler/admission.rs`.
- **No fix is possible.** A query must start again or fail within 60 s, and cannot start without a worker. A longer timeout would only move the limit.
- **Test.** `test_query_survives_a_long_outage_of_the_only_worker` in `tests/known_bugs/test_crash_issues.py`, expected to fail.
