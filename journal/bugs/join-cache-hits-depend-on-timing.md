# A join missed its cache, depending on timing

- **Found by** a run of `.ci/run` on 47fd3e40.
- **Symptom.** `test_cache_is_exact_and_is_used_only_for_similar_orders` counted 430,106 hits in 8 million probe rows, and needs half. The answer was exact.
- **Causes.**
  1. While one lane loaded the sample, converted the last build partition, grew the cache or read a segment, the others spilled their probe rows.
  2. A partition whose conversion was refused memory never reached the cache. One lane skipped all remaining ones while another's conversion held the memory. A single lane could be refused too,
     probably because the build pages and the records were each too small to be revoked. The 430,106 hits are about those of one partition in 16.
- **Fix.** Lanes wait for each other's work on the cache, without a CPU. That work runs no nested task, so the wait ends. A lane that is refused memory leaves its partition to the converting lanes, and the last one spills pages and records for it.
- **Failed attempts.** The test first accepted any hit count with two threads as an expected failure. The wait alone left 4.3 million hits in one run with one thread, and 2.4 to 7.5 million with four.
- **Result,** in millions of hits at a cap of 128 MiB, on an overloaded machine:

  | Threads | Before | After |
  |---|---|---|
  | 2, one of which is paused for 0.5 s at random with `ptrace` | 0.03 to 7.4 in 15 queries, 10 of them under half | 7.7 in 2 queries, and 7.2 to 7.7 in 17 with the wait alone |
  | 4 | 1.0 to 6.4 in 6 queries | 7.4 to 7.6 in 8 queries |

- **Cost.** Lanes idle until the slowest has finished its part, and fewer convert if memory is short. It was not timed.
- **Tests.** That test has its assertion for two threads again, and needs 90% with one. `lanes_do_not_bypass_the_cache_while_one_stalls` and `lanes_that_are_refused_memory_leave_their_partitions_to_one_that_has_it`
  in `crates/operators/tests/operators/join.rs`. The last lane's spilling has no deterministic test.
- **Cost,** from the tester of the fix (a model), on a loaded machine. One worker of 8 to 32 threads took up to about twice as long for such joins, though 8 or 12 threads spilled less. With 2 or 4 threads most runs were about as fast.
