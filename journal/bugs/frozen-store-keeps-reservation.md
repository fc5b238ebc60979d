# A query that was cancelled on a frozen directory store kept its memory

- **Found by** the fault check, once it checked the release during a fault. The check then exempted the case for a while.
- **Cause.** A task was blocked in the kernel in a write to the store, and its query's memory is freed only with its last task.
- **Fix.** A worker's writes to a directory store, its closing of parts and its deletions run on up to 16 other threads, each with a copy of at most 256 KiB
  (`directory_file.rs`). The task waits as it does for an upload, so a cancellation ends the wait within 3 s. The exemption is removed.
- **Cost.** A copy of each byte, and two thread switches for each write.
- **Test.** `test_query_that_is_cancelled_on_a_frozen_store_releases_its_memory` in `tests/store/test_full_store.py`, and the fault check's "hang store".
