# The pruning of catalog queries changed results

- **Found by** the planner tester (a model).
- **Symptom.** `coalesce((SELECT 1.5::float8 FROM pg_enum), 1) / 2` was 0. An aggregate of another dialect lost its row, and a user's array named `*options` its elements.
- **Cause.** Pruned outputs became untyped NULLs, a user's `WHERE false` counted as pruned, and two tests matched parts of names.
- **Fix.** Only what the pruner has emptied counts, and the arrays are listed by name. An output keeps its type if it is a literal, a cast, a column of the empty relation, or arithmetic on those.
  So does a function of those, an outer column, and a column or function of the catalog whose definition states its type.
  In a statement that names a user's relation, a `SELECT` loses only its conditions if an output has no such type and may read a column outside the catalog. The planner then types it.
- **Cost.** Such a `SELECT` opens its tables, and fails if one is missing or if its outputs or `FROM` use what only PostgreSQL has. A new view depends on those tables.
- **Failed attempt.** Keeping the conditions too made `JOIN pg_constraint ON id = ANY(conkey)` fail, since `conkey` is `text` here.
- **Unchanged.** A stored view that names a relation on which it has no dependency is pruned as before, so a view of an earlier release keeps its types.
- **Still open** (`joined_to_an_empty`). The catalog's ids stay untyped, and so does a column of `VALUES` or a subquery in a statement that names no user's relation: clients' queries have such subqueries, and need the pruning.
- **Tests.** `empty_catalog_relations` and `test_aggregate_of_an_empty_catalog_relation_has_a_row` in `tests/sql/test_statement_forms.py`, and the scripts `*_empty_catalog_relation` in `tests/sql/test_rare_queries.py`.
