# Two accepted options failed later

**Found by** the operator tester (a model).

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `plimsoll cluster --health-port` stopped with two workers | Every worker got that port | Each gets the next | `test_each_worker_has_its_own_health_port` |
| A `--merged-file-retention` of billions of years panicked the task that merges | The deadline overflowed the clock | It is at most 1,000 years ahead | `test_files_are_merged_with_a_retention_beyond_the_range_of_the_clock` |
