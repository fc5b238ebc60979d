# L9: an earlier release's password change reset a user's priority

- **Found by** the store tester (a model).
- **Cause.** A change holds the whole user, and the earlier release omits `priority`, which then took its default.
- **Fix.** Every attribute that a change omits is kept from the existing user. A checkpoint from an earlier release omits such
  fields too, so it is replaced by a replay of the log.
- **Cost.** The first start after an upgrade replays all versions.
- **Test.** `test_earlier_release_keeps_the_attributes_that_it_does_not_know` in `tests/store/test_store_upgrade.py`.
