# A query stayed on a slow disk for over 60 s

- **Found by** the faults tester (a model).
- **Symptom.** At 500 kB/s, a query neither moved nor ended if it only read the partition cache there, or if the only two workers that spilled were both slow.
- **Cause.** The cache's accesses were not measured. The median of the disks' speeds had only the workers that spill, and a nominal speed took its place only if that was one.
- **Fix.** The cache's disk is a resource with a speed of its own. That is capped at 64 MiB/s, or a worker whose files are not in the page cache would be an outlier. The nominal speed applies while at most half of the workers have a sample.
- **Cost.** Each access of the cache reads the thread's `schedstat` twice. If more than half of all workers have slow disks, a query still stays, since at least half stay in use.
- **Tests.** `tests/faults/test_slow_disks.py`.
