# The migration renamed columns of edab888's views

- **Found by** the operator tester (a model).
- **Symptom.** A view's `1::oid` was named `int8` before the upgrade and `oid` after it, so the views on it failed.
- **Cause.** The migration took edab888's default names to be today's. That build still named some catalog expressions after their expansion.
- **Fix.** Its views get aliases as those of 73f8706 do, except for session functions and object ids. The rules come from 50 expressions that were run on both builds. A store that 0.5.0 has migrated keeps the new names.
- **Tests.** `test_view_of_edab888_keeps_its_column_names` in `tests/store/test_store_upgrade.py`.
