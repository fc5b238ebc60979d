# One worker with wrong credentials failed queries after a store outage

- **Found by** the checks tester (a model), from a failure of the fault check on S3.
- **Symptom.** While two of four workers still reported an outage, a third one's denial failed queries at their first attempt.
- **Cause.** At least half of the workers stay in use, so the denied one could not be excluded, and a denial that is not avoidable is final. Besides, reports of the outage
  by two workers counted as proof that the denial was the storage's fault, and each counted toward the four errors.
- **Fix.** A query avoids the workers that were denied, whatever is excluded, and waits for one that has an outage for as long as their exclusion would last. A first attempt
  waited until its deadline, although the denial was brief. Only errors of a file
  decide whether the file is at fault.
- **Tests.** `test_denied_worker_fails_no_query_while_others_have_an_outage` in `tests/faults/test_store_outages.py`, and `scheduler/retry/tests.rs`.
