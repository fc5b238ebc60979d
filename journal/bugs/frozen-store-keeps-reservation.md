# A query that is cancelled on a frozen directory store keeps its memory (open)

- **Found by** the fault check, once it checked the release during a fault.
- **Cause.** A task is blocked in the kernel in a write to the store, and its query's memory is freed only with its last task.
- **Not fixed.** The check exempts this case as a hung disk, an exemption that was added after it failed. A fix would write parts on threads that own their buffers.
- **Test.** `test_query_that_is_cancelled_on_a_frozen_store_releases_its_memory` in `tests/session/test_full_store.py`, which is expected to fail.
