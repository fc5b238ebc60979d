# A symbolic link below a table's directory reached the store

- **Found by** the review of the promises (a model), as a documented caveat.
- **Symptom.** Such a table returned the rows of other users' tables, and of dropped and uncommitted ones.
- **Cause.** Only the table's own location was compared with the store.
- **Fix.** A listing names its links, and each that belongs to the table is checked like a location.
- **Cost.** Each query resolves each link in the directories that it lists.
- **Test.** `test_link_below_a_table_does_not_lead_into_the_store` in `tests/store/test_store_boundary.py`.
