# The fault check permitted more than the promises

- **Found by** a reviewer of the tests (a model).
- **Symptom.** `failed N times` passed after any four crashes, disk faults or storage faults together. CI allowed a cancellation 30 s, though 2 s are promised.
- **Fix.** Crashes and storage errors count separately, as in the coordinator, and hung spill disks do not count. Errors that rule out a worker count only beside an outage, or with as many faults as workers. CI allows a cancellation 8 s, which is less than a worker's lease.
- **Not 2 s.** With a load average of 100 to 200 on 32 cores, the longest cancellations of three runs took up to 1.3 s, which leaves too little margin. `test_cancellation_time.py` and `scripts/check-faults` check the 2 s.
- **Test.** `test_only_crashes_and_disk_errors_may_exhaust_attempts`.
