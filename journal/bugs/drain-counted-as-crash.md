# The graceful stop of an idle worker counted as a crash

Found by the fault check's rolling restart of 20 workers.

**Symptom.** After three restarts with SIGTERM in a short time, a healthy worker had the weight 0, and the log said that it crashes repeatedly.

**Cause.** An idle worker queued its status `is_draining` and exited at once, usually before the status was written. The coordinator saw only a
closed connection. That was harmless until crash loops were excluded.

**Fix.** A draining worker stays for at least one tick. SIGTERM therefore takes 0.5 s on an idle worker.

**Test.** `test_restarts_of_an_idle_worker_are_not_a_crash_loop` in `tests/faults/test_control.py`. It failed in 5 of 6 runs without the fix.
