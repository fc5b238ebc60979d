# `AS OF` read the table that a CTE hides, and could not be explained

- **Found by** the testers of the first fixes after 0.5.0 (models).
- **Symptom.** `WITH t AS (...) SELECT * FROM t VERSION AS OF 0` returned the rows of table `t`. `EXPLAIN` of any `AS OF` failed with 22021.
- **Cause.** Binding appends the version to the relation's name, after a NUL. That name matched no CTE, and reached the plan's text.
- **Fix.** The planner looks for a CTE by the plain name, and refuses a version of it with 0A000. A scan has the plain name.
- **Tests.** `test_cte_has_no_earlier_versions` and `test_query_with_as_of_can_be_explained` in `tests/lake/test_versions.py`.
