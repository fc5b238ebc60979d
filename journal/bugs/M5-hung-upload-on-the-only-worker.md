# M5: with one usable worker whose uploads hung, a query waited 85 s for its restart

- **Found by** the tester of the last fixes (a model).
- **Cause.** An upload's timeout restarted its worker's other queries only if that worker was left out, and the last usable one never is. Each query
  met the fault in turn.
- **Fix.** They are restarted in any case, uncharged.
- **Cost.** On one worker, a query that uploads little loses its work at each timeout of another, and fails at the 16th.
- **Test.** `test_upload_that_times_out_restarts_the_other_queries_of_its_worker` in `tests/faults/test_slow_uploads.py`, on one worker again, and on two.

**A cost**, from the tester of this fix (a model). A query that uploads nothing restarts at each timeout too, and fails at the 16th. The scheduler cannot tell which queries will upload.
[Health by resource](../resource-health.md) has replaced this fix and both tests.
