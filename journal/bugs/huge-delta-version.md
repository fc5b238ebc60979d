# A huge Delta version never ended

- **Found by** the tester of the store and lake fixes (a model).
- **Symptom.** `VERSION AS OF 1772344800000`, a time in milliseconds, used a core for over 10 minutes, also after its cancellation.
- **Cause.** The kernel searches backwards from the version for a checkpoint.
- **Fix.** One listing first shows whether the log reaches that version. Reading the latest snapshot instead would have failed earlier versions of a table whose last commit is damaged.
- **Tests.** `test_earlier_versions_of_a_delta_table`.
