# A full store could not free itself

**Found by** the operator tester (a model). The tests are in `tests/store/test_reserve.py`.

| Symptom | Cause | Fix |
|---|---|---|
| `DROP TABLE` gave 40003 with the whole reserve left, and a large migration never ended | Blocks were deleted only until the small probe fitted | Each refusal of the commit itself deletes a block |
| After a few `TRUNCATE`s of an empty table, no table could be dropped | Any removal could use every block | The last block goes only to a commit that frees at least its size |
| The files of a rolled-back transaction of many small `INSERT`s stayed | Each write was compared with the reserve alone | One commit ends all abandoned writes, and their sizes add up |
| On Ceph, `DROP TABLE` gave 42501 and a coordinator did not start | Its `QuotaExceeded` has status 403, which counted as a denial | The client gives that response MinIO's status. It was tested only on a mock |
