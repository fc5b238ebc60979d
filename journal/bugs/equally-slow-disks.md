# A query was restarted although all disks were equally slow

- **Found by** a tester (a model) of [an earlier fix](query-stays-on-slow-disk.md).
- **Symptom.** A query on half of the workers moved to the others, whose disks were as slow.
- **Cause.** Idle disks have no speed, so the busy ones were compared with a nominal one. No rule on those samples can tell this case from two slow disks beside two healthy ones.
- **Fix.** When a spill disk is slow beside the nominal speed, the workers without a sample measure theirs. That takes about a second, and a query moves only after several.
- **Regression.** The tester of the fix (a model) found that the fastest disks gave no sample, so two slow ones became the median beside one healthy one. A probed disk without a sample now has the nominal speed.
- **Cost.** Up to 16 MiB of writes on each idle disk, at most every 55 s while a disk is slow. Cache disks are not probed, since a cached plan runs on all workers.
- **Test.** `test_equally_slow_disks_restart_no_query` in `tests/faults/test_slow_disks.py`, which failed before the fix, and `a_probed_disk_without_a_sample_counts_as_fast`.
