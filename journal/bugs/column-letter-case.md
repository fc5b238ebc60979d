# Clauses compared column names exactly

**Found by:** the planner and reports testers (models).

**Symptom.** `GROUP BY depot` grouped by an output `depot` if the table spelled its column `Depot`. `ORDER BY` and `DISTINCT ON` skipped such an output of `*`. `UNION BY NAME` made two columns of `Weight` and `weight`. `UNPIVOT` labelled `Jan` as `jan`. `id` meant an outer column instead of the unnested field `ID`.

**Cause.** `Spellings` had the rule, but `sql/scope.rs` and `align_by_name` had lookups of their own. `Spellings` knew no struct fields. `UNPIVOT` took its labels from the text.

**Fix.** The exact lookups are deleted, and every clause uses `Spellings`, which also has the fields of each table's columns. In `ORDER BY`, an input that has exactly the name still comes before an output in another letter case, as in PostgreSQL.

**Tests.** `tests/sql/test_column_case.py`, which also runs the SQL test files on tables whose columns have capitals. 16 of its 35 tests fail on 3760657.

**Regression,** which the tester of this fix (a model) found. A view of 0.5.0 that compared a label with `'weight'` silently lost its rows. A view of an earlier release whose label would change now fails until it is redefined (`tests/store/test_earlier_unpivot_views.py`).
