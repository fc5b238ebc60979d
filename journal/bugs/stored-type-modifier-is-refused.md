# An external table of 0.5.0 with `float(5,2)` failed after the upgrade

- **Found by** a tester of upgrades (a model).
- **Symptom.** Each query of it failed with 0A000.
- **Cause.** Modifiers that 0.5.0 ignored are now refused, and a stored column's type was checked like a new one.
- **Fix.** They are removed from a stored external column's type before it is resolved. New definitions still refuse them.
- **Test.** `test_earlier_releases_external_table_opens_with_the_modifiers_that_it_ignored` in `tests/store/test_store_upgrade.py`.
