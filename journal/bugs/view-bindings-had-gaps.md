# A view could still change its meaning silently

- **Found by** the clients tester (a model).
- **Symptom.** A view returned other values, and no 42703, after:
  - a struct's fields were reordered, if it had a column list for `unnest`, or compared or combined structs
  - columns were reordered under `SELECT * ... UNION ALL SELECT sum(a), sum(b)`, or under a column list with `TABLESAMPLE`
  - a field moved between two expanded structs, or gained a twin in another letter case
  - a table of `t.*` gained a column with the name of an `ORDER BY` or `DISTINCT ON` key
- **Cause.** Nothing recorded the list of `unnest` or the pairs of fields. Records identified an output by its name, which need not be unique.
  `TABLESAMPLE` recorded its list twice, and a name recorded its namesakes in all relations. One matching record of several suffices.
- **Fix.** The records also have each name's occurrence, and the fields that a common type pairs, and the struct and spelling of a field. Namesakes count only if a join merges them.
  The existing records keep their text, so the catalog's format is unchanged.
- **Cost.** A view with a column list or a set operation also fails if one of those columns gains a namesake.
- **Tests.** `test_view_fails_if_its_text_would_mean_other_columns` and `test_view_fails_if_it_would_pair_other_fields` in `tests/store/test_view_bindings.py`.
