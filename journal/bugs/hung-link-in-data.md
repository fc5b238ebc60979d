# One link from `--data` into a hung mount failed every statement

- **Found by** the clients tester (a model).
- **Symptom.** Queries of all other tables, and all DDL, waited 30 s and failed with 58030.
- **Cause.** Each statement listed `--data`, and the listing examined the target of every symbolic link.
- **Fix.** `--data` is listed only for a name that is not in the catalog, and only the links that can have that name are examined. The list of all tables
  waits 2 s for a link, and then goes by its name.
- **Limit.** If `--data` itself hangs, creating a relation and listing relations still fail, since it may hold that name.
- **Test.** `test_hung_link_in_data_delays_no_other_table_or_its_metadata` in `tests/faults/test_mounts.py`.
