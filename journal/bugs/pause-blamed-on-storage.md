# A coordinator blamed its storage for its own pause

- **Found by** the tester of the record (a model).
- **Symptom.** After a pause of 12 s, the statements that had a request to a healthy S3 store in progress failed with 58030.
- **Cause.** The timeouts counted the pause as the server's silence, and the time for repeating the request had passed too. Those of directories and commits had the same mistake.
- **Fix.** These timers sleep in ten steps, so a pause counts as at most one.
- **Test.** `tests/faults/test_coordinator_pause.py`. It fails on 3497725. The timers of directories and commits share the code, and have no test of their own.
