# S2: a re-created user inherited the dropped user's results, history and tables

- **Found by** the clients tester (a model).
- **Symptom.** After `DROP USER alex; CREATE USER alex`, the new user read the old one's results and SQL and dropped its tables. A demoted administrator could commit an open `CREATE USER`.
- **Cause.** Records held only a name, and a commit checked the password again but not the role.
- **Fix.** A user has a creation time, which manifests and history records repeat, and access needs both to match. A record of an earlier release has none, and belongs
  to the user who existed when it was written. `DROP USER` gives the user's relations to `admin`; refusing, as PostgreSQL does, would force dropping them, since no statement changes an owner.
  Each step of a transaction checks the current role again at the commit.
- **Earlier releases** left a dropped user's relations under that name. `CREATE USER` gives those to `admin`. If the name was created again before the upgrade, the migration does that as it replays the drop
  (`test_user_that_was_created_again_owns_nothing_of_the_dropped_one`).
- **A store that 0.5.0 has migrated** kept the wrong owner, which was thought to have no fix. But the log of format 1 is still there, and the migration's transaction has each relation's id. The first start of
  this release on a store or a backup replays that log, if a user of 0.3.0 or earlier exists, and gives those relations to `admin`. One that was since replaced has another id, and stays with its creator.
  If the log has lost a version, or the store is full beyond its reserve, nothing changes (`test_owners_are_repaired_after_the_migration_of_3760657`).
- **Tests.** `test_recreated_user_inherits_nothing` and `test_demoted_user_cannot_commit` in `tests/clients/test_authentication.py`, and
  `test_records_of_an_earlier_release_belong_to_the_user_of_their_time` in `tests/store/test_store_upgrade.py`.
