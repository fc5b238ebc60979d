# A correlated CTE in a view read the columns of the query that used the view

- **Found by** the core tester (a model).
- **Symptom.** A join with such a view or CTE had another row's values. The fix that shares a correlated CTE between its references had caused it; no release has it.
- **Cause.** Such a CTE is bound ahead of its subquery if its references have the qualifiers of the enclosing query. Qualifiers start again in each view and CTE.
- **Fix.** The search tracks the relations that it passes, as name resolution does. A bound CTE is identified by the columns that its references resolve to, and not by their names.
- **Test.** `test_correlated_cte_in_a_view_reads_the_columns_of_that_view` in `tests/sql/test_scopes_and_guards.py`.
