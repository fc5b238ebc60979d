# A write that a full store refused kept dropped tables

- **Found by** the operator tester (a model) as a lead, and reproduced by the store's fixer (a model).
- **Symptom.** Beside writers on a full store, a truncated table's space returned after 78 s, and that of later drops not within 100 s.
- **Cause.** The probe fitted, and the collector's tombstone or commit then did not. It waited 30 s, failed its pass, and restarted all timeouts, those of dropped tables included.
- **Fix.** A collector gives such a write up after 2 s and goes on with its pass.
- **Test.** `test_dropped_table_is_deleted_while_a_collectors_write_is_refused` in `tests/store/test_reserve.py`, which failed without the fix. The tester's load was not run again.
