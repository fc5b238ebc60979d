# The pruning of catalog queries changed results

- **Found by** the planner tester (a model).
- **Symptom.** `coalesce((SELECT 1.5::float8 FROM pg_enum), 1) / 2` was 0. An aggregate of another dialect lost its row, and a user's array named `*options` its elements.
- **Cause.** Pruned outputs became untyped NULLs, a user's `WHERE false` counted as pruned, and two tests matched parts of names.
- **Fix.** Only what the pruner has emptied counts, and the arrays are listed by name. An output keeps its type if it is a literal, a cast, a column of the empty relation, or arithmetic on those.
  So does a function of those, an outer column, and a column or function of the catalog whose definition states its type.
- **Still open.** A column of a user's table in the same `FROM`, and the catalog's ids. Reading the table for its type would break stored views, which do not list it as a dependency.
- **Tests.** `empty_catalog_relations` and `test_aggregate_of_an_empty_catalog_relation_has_a_row` in `tests/sql/test_statement_forms.py`, and the scripts `*_empty_catalog_relation` in `tests/sql/test_rare_queries.py`.
