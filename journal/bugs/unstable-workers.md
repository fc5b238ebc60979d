# Workers that failed every few minutes failed a long query

- **Found by** a fixer (a model), by reading.
- **Symptom.** In the simulation, a query of 500 s failed at its fourth crash beside two workers that crashed in turn, 150 s apart.
- **Cause.** Each exclusion had ended before the next restart. The quarantine then chose the workers that had started last, which are those that crash.
- **Fix.** After three losses, silences or hung disks, a query avoids those workers and the processes that replace them.
- **Cost.** Such a query runs without the partition cache. If each worker has failed once and they are over a quarter, they stay in use, since kills in order of age reach them last.
- **Test.** `workers_that_fail_every_few_minutes_fail_no_long_query` in the simulation, which fails without the fix.
