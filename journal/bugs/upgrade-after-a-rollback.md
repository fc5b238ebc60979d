# An upgrade after a rollback is refused as an old disk (open)

- **Found by** the operator tester (a model). It is a regression of [the check for old disks](lineage-checks-turned-off.md).
- **Symptom.** An upgrade is undone by restoring its backup under the earlier release. The next upgrade exits with "has lost the committed transaction", until the store's `probe` is deleted.
- **Cause.** Both such a store and a disk from before the upgrade have a `probe`, no `lineage`, and not the recorded version.
- **Three failed attempts.** Each took a store for a rollback if an earlier release's `probe` was later than the coordinator's record, and added a condition. Testers of the fixes (models) broke each with a copy that had new
  modification times, on which the coordinator then started without the commits since the upgrade.

| Further condition | What still passed |
|---|---|
| The head differs from the one that the upgrade had found | Every older copy |
| The log is no prefix of the upgraded one | A backup that was tested elsewhere |
| Its last version also names this location | A store that an earlier release had abandoned for a restored backup |

- **Why it was undone.** That last store has the bytes and times of a rollback, since 0.5.0 records no time in a transaction. Only an operator can tell them apart, and a refusal with a remedy is milder than an unnoticed loss.
- **Tests.** `test_second_upgrade_starts_after_a_rollback` is expected to fail. `tests/store/test_restores.py` checks the remedy, and that each copy of the table is refused.
