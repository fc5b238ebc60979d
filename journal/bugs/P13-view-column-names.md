# A view of 7eb0671 has other names for unaliased casts (fixed in part)

**Found by:** the clients tester (a model).

**Symptom.** The column `CAST(CASE ... END AS int)` of a stored view was `case`, and is `int4` since 73f8706. If that name then repeated, or the view itself used the old one, the view failed. No value is wrong.

**Cause.** A view stores only its text, and 73f8706 adopted PostgreSQL's default names.

**Fix.** A stored view that fails for a repeated, ambiguous or missing column is planned again with the names of 7eb0671. 73f8706 could not serve such a view, so nobody has seen other names.

The same retry serves a view of 73f8706 with `oid, oid::regclass`, which [the fix of nested ids](nested-regclass-shows-id.md) had broken. The tester of that fix (a model) found it.

**Open.** A view with only `oid::regclass` still plans, so its column changes from `max` to `oid`, and a view over it fails. The next tester (a model) found that. A fix to try is to
keep the released name in every view that does not record a newer release. One case of the test below is expected to fail.

**No fix is possible for the rest.** 73f8706 has served the other views under the new names, and the catalog does not record which release their users have seen. `CREATE OR REPLACE VIEW` with aliases repairs such a view.

**Tests.** `test_view_that_needs_the_names_of_7eb0671_has_them` in `tests/session/test_store_upgrade.py`, and `tests/known_bugs/P13_upgrade_renames_view_columns.py`, which is expected to fail.
