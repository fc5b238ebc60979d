# A page failed although a worker with more threads could hold it

- **Found by** `memory_fuzz`, seeds 522107 and 523123.
- **Symptom.** On mixed workers, a statement failed with 53200 for a row or page, and succeeded alone.
- **Cause.** A retry for scratch moved only to workers with a larger pool. A worker with more threads has a smaller pool for its cap, but more scratch.
- **Fix.** A query keeps the capacities that it is known not to fit in, and uses the workers that have more pool or more threads than each of them. A failure excludes only
  workers that have no more of either than the one that reported it.
- **Rejected.** One figure for each worker's largest scratch. The query's minimum comes out of the pool but not out of the static scratch, so no order of workers holds for all queries.
- **Cost.** A row that fits nowhere takes one attempt for each size of worker, which now includes its threads.
- **Tests.** `test_page_moves_to_the_worker_that_holds_it` and the next in `tests/execution/test_unequal_workers.py`.
