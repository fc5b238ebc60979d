# A view of 7eb0671 has other names for unaliased casts (open)

**Found by:** the clients tester (a model).

**Symptom.** The column `CAST(CASE ... END AS int)` of a stored view was `case`, and is `int4` since 73f8706. If that name then repeats, the view fails with 42701. No value is wrong.

**Cause.** A view stores only its text, and 73f8706 adopted PostgreSQL's default names.

**Not fixed.** A definition that 7eb0671 wrote can be recognized, because it lacks `renamed_columns`. But 73f8706 has served the same definitions under the new names, so restoring the old ones would break its users instead. `CREATE OR REPLACE VIEW` with aliases repairs such a view.

**Test.** `tests/known_bugs/P13_upgrade_renames_view_columns.py`, which is expected to fail.
