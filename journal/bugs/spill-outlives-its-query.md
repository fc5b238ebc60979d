# An ended query went on spilling to a slow disk

- **Found by** the record tester (a model).
- **Symptom.** At 550 kB/s, a cancelled sort held 400 MB of reservations for over 40 s.
- **Cause.** A loop that spills a run, a table or a shortfall checked for no cancellation, and a revocation may run on another query's task.
- **Fix.** When an execution or a member of a pass is dropped, its spill space refuses further writes.
- **Cost.** None. The writes that are in progress, at most one for each disk buffer, still end first.
- **Test.** `test_cancelled_query_stops_spilling_to_a_slow_disk` in `tests/faults/test_slow_disks.py`, which failed before the fix.
