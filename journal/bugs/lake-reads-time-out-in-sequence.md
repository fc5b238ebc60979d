# Queries of a Delta or Iceberg table timed out one after another

**Found by** the record tester (a model).

**Symptom.** While the bucket hung during the load of a table's files, each waiting query took a further 20 s to fail. The sixth failed after 121 s.

**Cause.** One query reads the files while the others wait for its lock. After a failure, the next repeated the request. Reads of deletions waited in the same way.

**Fix.** The sharing of failures that footers had is now `SharedFailures`, and applies to file lists and deletions too.

**Test.** `tests/lake/test_storage_outage.py`.
