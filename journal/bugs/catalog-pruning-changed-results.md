# The pruning of catalog queries changed results

- **Found by** the planner tester (a model).
- **Symptom.** `coalesce((SELECT 1.5::float8 FROM pg_enum), 1) / 2` was 0. An aggregate of another dialect lost its row, and a user's array named `*options` its elements.
- **Cause.** Pruned outputs became untyped NULLs, a user's `WHERE false` counted as pruned, and two tests matched parts of names.
- **Fix.** Only what the pruner has emptied counts, and the arrays are listed by name. An output keeps its type if it is a literal, a cast, a column of the empty relation, or arithmetic on those.
  Any other output over an always-empty relation, such as a function's result, is still an untyped NULL.
- **Tests.** `empty_catalog_relations` and `test_aggregate_of_an_empty_catalog_relation_has_a_row` in `tests/sql/test_statement_forms.py`.
