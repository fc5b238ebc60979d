# A blocked log hung the whole process

- **Found by** the tester of the record (a model).
- **Symptom.** With a stalled reader of standard error, a coordinator hung after about 300 statements. `statement_timeout` and `/healthz` hung too.
- **Cause.** Each line was written on the thread that logged it, in the scheduler even under the cluster's lock.
- **Fix.** One thread writes the lines from a bounded queue, and a full queue drops them. `tracing-appender` was tried first, but its guard prints to standard output
  if its queue is full, which would block the exit when both go to one pipe. The cost is that a killed process can lose its last lines.
- **Test.** `test_cluster_works_and_stops_while_its_logs_are_blocked` in `tests/operations/test_logging.py`. It times out on 3497725.
