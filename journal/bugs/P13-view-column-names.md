# A view of 7eb0671 has other names for unaliased casts (fixed in part)

**Found by:** the clients tester (a model).

**Symptom.** The column `CAST(CASE ... END AS int)` of a stored view was `case`, and is `int4` since 73f8706. If that name then repeated, or the view itself used the old one, the view failed. No value is wrong.

**Cause.** A view stores only its text, and 73f8706 adopted PostgreSQL's default names.

**Fix.** A stored view that fails for a repeated, ambiguous or missing column is planned again with the names of 7eb0671. 73f8706 could not serve such a view, so nobody has seen other names.

The views that it reads get those names too, but only inside it.

**A regression against 73f8706.** [The fix of nested ids](nested-regclass-shows-id.md) renamed `oid::regclass` from `max` to `oid`, so a stored view with `oid, oid::regclass` failed, and so did one that read
`max` from another. Two testers of that fix (models) found these. A new view now records `has_standard_names`, and every other view has the names of 73f8706.

**Failed attempts.** The retry alone missed a view that still plans under the new name. The first table of released names renamed `(SELECT n + 1)::int`, and `1::oid` outside catalog queries.
Reading 502 generated views with the binaries of 73f8706, and again after an upgrade, showed that.

**No fix is possible for the rest.** 73f8706 has served the other views under the new names, and the catalog does not record which release their users have seen. `CREATE OR REPLACE VIEW` with aliases repairs such a view.

**Tests.** `test_view_that_needs_the_names_of_7eb0671_has_them` in `tests/store/test_store_upgrade.py`, and `tests/known_bugs/P13_upgrade_renames_view_columns.py`, which is expected to fail.

**Fixed** by the migration: see [catalog-format-2.md](../catalog-format-2.md). `test_view_of_7eb0671_keeps_the_names_that_it_last_had` replaces the script.
