# Files were confirmed on, or deleted from, another disk of the store

**Found by** the operator tester (a model).

**Symptom.** A transaction's files went to an old disk, and its commit to the right one, so every query of the table failed. An export on an old disk was confirmed. A collector deleted a dropped table's files
from a backup that had just replaced the disk, where the table was live.

**Cause.** Only the catalog's own write checked which disk it was on.

**Fix.** The verification of a table's files, an export into the store, and each deletion of table files also read the newest version that the coordinator knows. In a directory, a deletion and its check share
one descriptor of the store. S3 has no condition on another key, so there the check directly precedes the request.

**Cost.** One more read for each of those.

**Tests.** `test_file_on_an_old_disk_is_not_confirmed` and `test_collector_deletes_no_table_of_a_disk_that_is_swapped_in` in `tests/store/test_failed_requests.py`.
