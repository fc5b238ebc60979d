# S2: a re-created user inherited the dropped user's results, history and tables

- **Found by** the clients tester (a model).
- **Symptom.** After `DROP USER alex; CREATE USER alex`, the new user read the old one's results and SQL and dropped its tables. A demoted administrator could commit an open `CREATE USER`.
- **Cause.** Records held only a name, and a commit checked the password again but not the role.
- **Fix.** A user has a creation time, which manifests and history records repeat, and access needs both to match. A record of an earlier release has none, and belongs
  to the user who existed when it was written. `DROP USER` gives the user's relations to `admin`; refusing, as PostgreSQL does, would force dropping them, since no statement changes an owner.
  Each step of a transaction checks the current role again at the commit.
- **Earlier releases** left a dropped user's relations under that name. `CREATE USER` gives those to `admin`. If the name was created again before the upgrade, the migration does that as it replays the drop
  (`test_user_that_was_created_again_owns_nothing_of_the_dropped_one`).
- **Tests.** `test_recreated_user_inherits_nothing` and `test_demoted_user_cannot_commit` in `tests/clients/test_authentication.py`, and
  `test_records_of_an_earlier_release_belong_to_the_user_of_their_time` in `tests/store/test_store_upgrade.py`.
