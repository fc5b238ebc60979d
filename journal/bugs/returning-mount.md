# A restart did not notice that the store lacked confirmed commits

- **Found by** the operator tester (a model), and known as a limit for a power loss of MinIO.
- **Symptom.** A backup was restored under the mount point of a lost file system. When that returned, the next start used it, and the commits since the restore were gone without an error.
  Likewise, a store that lost its newest versions together with the writes of `catalog_head` and `checkpoint` started without them.
- **Cause.** Either store is consistent in itself, and nothing outside it recorded what had been confirmed.
- **Fix.** A new or restored store gets a random id in `lineage`. A coordinator records that id, the newest version and the superseded ids in its state directory
  (`catalog/store_record.rs`). It refuses a superseded store, and one that lacks the recorded version.
  A store of an earlier release gets its id in the first pass of a collector. At first it had a common default, so a second upgrade after a rollback was refused (found by the tester of the fixes, a model).
- **No fix is possible** for the loss itself: a server that acknowledges a write before it is durable looks like any other. The loss goes unnoticed on a coordinator that keeps no
  state directory, and if `catalog_head` and `checkpoint` are both absent, which is how an operator accepts a loss.
- **Cost.** A commit also synchronizes a local file, beside the write of the head and for at most a second. A snapshot that is restored with its `probe` is refused until that is deleted.
- **Tests.** `test_mount_that_returns_over_a_restored_store_is_refused` in `tests/faults/test_store_remounts.py`, and `test_loss_of_the_newest_writes_is_noticed_at_a_restart` in `tests/store/test_restores.py`.
