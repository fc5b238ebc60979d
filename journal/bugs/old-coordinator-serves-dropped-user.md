# A coordinator of edab888 on a migrated store serves dropped users

- **Found by** the operator tester (a model).
- **Symptom.** An administrator who was dropped after the migration logged in to an old coordinator that still ran, read a new result, and exported a file.
- **Cause.** edab888 logs users in from the last catalog that it could read, and manifests kept version 1.
- **Fixed: new results.** A manifest's version is now written as `01`. edab888 compares it as text and refuses it, and 0.5.0 parses it.
  The test, `test_running_coordinator_of_format_1_reads_no_new_result`, needs a build of edab888.
- **Open: the login,** and with it `system.users` as of the migration and an export of constants. That code is in the old binary, which changes its users only if one read
  of the log succeeds to its end. Two ways were examined and not built:
  - A transaction of format 1 that drops every user, and a wait before the seal. A paused coordinator misses it, it does nothing for a store that 0.5.0 has migrated, and 0.5.0 would lose
    every user if it completed an interrupted migration.
  - A refusal to migrate while an old coordinator runs. An idle one writes only `probe`, once a minute, and a paused one nothing.

**No fix is possible.** Only the store connects the two releases, and the old binary deliberately logs users in from its last catalog whenever a read of the store fails or takes over a second. Take an old
coordinator that cannot reach the store from before the migration until after a user is dropped. To the new one it is the same as a stopped coordinator, so the migration and the drop must proceed, or no upgrade
ever could. It receives nothing from the new release, and so admits the user whatever that has written.

**A second check,** by the store's fixer (a model). It holds: `refresh_catalog_briefly` of edab888 discards every error. The proof covers only a coordinator that is cut off. One that reaches the store could be helped by the
first way above, but a backup or an interrupted migration in that interval would then have no users under 0.4.0 or 0.5.0, which is worse than the bug.
