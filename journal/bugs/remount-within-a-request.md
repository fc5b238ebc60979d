# An unmount and a remount within one request confirmed a commit on the hidden disk

- **Found by** a refusal of CI, and reproduced by the known tester (a model).
- **Symptom.** A confirmed catalog version was only under the bare mount point, and the next start failed with "has lost the committed transaction".
  A write that was in progress at an unmount also created `store/` there.
- **Cause.** The store tested for `format` before and after a request, and each system call in between resolved the path anew.
- **Fix.** A request opens the store's directory, tests for `format` in it, and uses the descriptor's path in `/proc/self/fd` (`objects/pinning.rs`).
  Comparing devices afterwards was rejected: the comparison resolves paths too.
- **Unchanged.** Recursive listings and the removal of directories keep the two tests. A part or an export that is diverted is not found at its next step, which fails.
- **Test.** `test_brief_unmounts_divert_no_write` in `tests/faults/test_store_remounts.py`.
