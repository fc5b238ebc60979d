# A worker kept a finished query's minimum reservation

**Found by:** `test_failed_spill_disk_moves_queries_to_other_workers`, in about 1 of 40 runs on loaded cores after the fix of H4. 73f8706 passed 180 of 180.

**Symptom.** An idle worker held 3.5 MB for good, with no live task.

**Cause.** A queued task claims scratch from the pool after 200 ms. If it had started and yielded before that claim was polled, the claim found its
entry in the queue and gave it a second start request. The limits counted the task twice, so they kept its group, and with it the account. The race was in
73f8706 too, but only short queries and oversize tasks could reach it. The fix of H4 opened the reserve to all urgent queries.

**Fix.** A claim leaves the entry of a started task as it is.

**Test.** `a_late_claim_does_not_start_a_suspended_task_again` in `crates/worker/src/scheduler/mod.rs`.
