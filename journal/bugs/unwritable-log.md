# A log that could not be written broke statements and fault handling

**Found by:** the record tester (a model).

**Symptom.** With standard error on a full disk, a committed `CREATE TABLE AS` reported XX000, a coordinator lost all its workers for good, and workers never reconnected.

**Cause.** tracing-subscriber reports a failed write with `eprintln!`, which panics if standard error is the failed file. The panic ended whichever task had logged.

**Fix.** `log_internal_errors` is off, so such a line is dropped. Not done: the coordinator's tick task and the workers' connection tasks are still not supervised against other panics.

**Test.** `tests/operations/test_logging.py`, with pipes whose readers have closed.
