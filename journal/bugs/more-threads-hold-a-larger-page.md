# A page failed although a worker with more threads could hold it (open)

- **Found by** `memory_fuzz`, seeds 522107 and 523123.
- **Symptom.** On mixed workers, a statement failed with 53200 for a row or page, and succeeded alone.
- **Cause.** A retry for scratch moves only to workers with a larger pool. A worker with more threads has a smaller pool for its cap, but more scratch.
- **Fix to try.** Register each worker's largest scratch, and make it a part of the scheduler's `Capacity`. The worker's half was drafted, and there was no time for the rest.
- **Test.** `test_page_moves_to_a_worker_with_a_smaller_pool_and_more_threads`, which is expected to fail.
