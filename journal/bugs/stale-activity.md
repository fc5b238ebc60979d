# A late or damaged activity object

- **Found by** the clients tester (a model).
- **Symptom.** A delayed write made an idle coordinator record its own ended query as lost. A damaged object stayed forever, and failed
  every `CANCEL QUERY` across coordinators.
- **Cause.** An idle coordinator deleted its activity once. Readers did not skip an unreadable object, and collectors did not age it.
- **Fix.** The deletion is repeated like any renewal. An unreadable object is skipped, and deleted after the orphan timeout.
- **Cost.** An idle coordinator sends five deletions in each orphan timeout.
- **Tests.** `test_late_write_of_an_idle_coordinators_activity_is_removed` in `tests/store/test_store_recovery.py`, and
  `a_damaged_activity_hides_no_other_and_is_collected` in the store crate.
