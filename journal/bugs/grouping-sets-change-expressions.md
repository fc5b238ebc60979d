# Grouping sets changed the values of expressions

**Found by:** the planner and reports testers (models).

**Symptom.** With grouping sets, `NOT (s IS NULL)` became `s IS NOT NULL` for a struct, a `char(n)` was compared as `text`, and a cast to `regtype` took the type of an earlier cast. The alias of a constant or repeated output was not NULL outside its sets.

**Cause.** The normal forms that identify keys ignored the types that only the planner has. An alias was replaced by its expression, which does not identify such an output.

**Fix.** A struct's null test has no opposite, and a call's identity includes its logical type. `char(n)` is resolved before the normal forms, since it is [a logical type](ported-value-fixes.md). Such an alias carries the index of its output.

**Tests.** `tests/sql/test_expression_paths.py`, which compares one expression as a literal, a parameter and a column, in a view, a grouping set, a window and a saved result of each size; `tests/sql/test_query_rewrites.py`.
