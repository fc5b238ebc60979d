# A hung S3 prefix failed an unrelated long query

- **Found by** a tester (a model), from the code, and reproduced on one and on two workers.
- **Symptom.** A query of the hung table failed after four attempts, correctly. A query that read no table failed with it.
- **Cause.** A stalled worker gives up all its queries, and each was charged a storage error.
- **Fix.** Only a query that has used no CPU for 2 s is charged. The others are restarted, which counts towards their 16 faults.
- **Left.** They still lose their work at each stall, and one that other queries kept from computing is charged.
- **Test.** `stalls_are_charged_only_to_a_query_that_was_not_computing` in `simulation/recovery.rs`.
