# The pruning of catalog queries changed results

- **Found by** the planner tester (a model).
- **Symptom.** `coalesce((SELECT 1.5::float8 FROM pg_enum), 1) / 2` was 0. An aggregate of another dialect lost its row, and a user's array named `*options` its elements.
- **Cause.** Pruned outputs became untyped NULLs, a user's `WHERE false` counted as pruned, and two tests matched parts of names.
- **Fix.** Only what the pruner has emptied counts, and the arrays are listed by name. An output keeps its type if it is a literal, a cast, a column of the empty relation, or arithmetic on those.
  So does a function of those, an outer column, and a column or function of the catalog whose definition states its type.
- **Undone** (af24c1cc). In a statement that named a user's relation, such a `SELECT` lost only its conditions, so that the planner typed its outputs. The tester of that fix (a model) showed that it failed
  queries of catalog columns that are missing here, stored views of 0.5.0, and some new views at every read. Those are commoner than the wrong type.
- **Still open** (`joined_to_an_empty`). A column of a user's table in the same `FROM`, and the catalog's ids. Reading the table for its type would break stored views, which do not list it as a dependency.
- **Tests.** `empty_catalog_relations` and `test_aggregate_of_an_empty_catalog_relation_has_a_row` in `tests/sql/test_statement_forms.py`, and the scripts `*_empty_catalog_relation` in `tests/sql/test_rare_queries.py`.
