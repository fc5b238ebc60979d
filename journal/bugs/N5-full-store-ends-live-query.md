# N5: on a full store, one coordinator collected another's live query

- **Found by** the tester (a model) of [the fix that caused it](full-store-keeps-ended-claims.md). 73f8706 does not have it.
- **Symptom.** The store was full for over two orphan timeouts. A running query or open transaction of a healthy coordinator then failed, although space had been freed.
- **Cause.** A full store refuses the renewal of an activity, and claims lapse while it is full, or ended ones would keep it full.
- **Fix.** In a directory, a coordinator whose renewal is refused sets the modification times of its old activity and of the attempts' directories that it still needs. A collector counts a changed
  time as a claim. Ended claims still lapse, since their directories do not change.
- **No fix is possible on S3** that also lets a full store free itself. Coordinators communicate only through the store, and a full bucket refuses every `PUT`, so a healthy coordinator looks like a lost one. Deleting
  prepared objects would be a signal, but only until they ran out. Keeping all claims, as 73f8706 did, failed every query until an operator freed space.
- **Cost.** Each pass reads the time of each activity and of each unclaimed, unreferenced directory.
- **Tests.** `test_full_store_ends_no_query_or_transaction_of_a_responsive_coordinator` in `tests/store/test_full_store.py`.
- **On S3** it shows if the server refuses writes at once, as a bucket's quota does: `test_full_bucket_ends_no_claim` in `tests/known_bugs/test_store_issues.py`.
- **A second check,** by the store's fixer (a model). The bound can be moved but not removed. A claim that is taken after the bucket has filled can never be written, and deletions as a heartbeat
  could not withdraw one ended claim among several. The query fails with 40001, and could not have saved its result meanwhile. No fix was built.
