# A column and its cast to its own type were two grouping keys

- **Found by** a tester (a model), as a lead. A comparison with PostgreSQL reproduced it.
- **Symptom.** Under `ROLLUP (s::text, s)`, the `text` column `s` was NULL in the middle set. `SELECT day ... GROUP BY day::date` failed with 42803.
- **Cause.** PostgreSQL's parser drops such a cast, and the planner kept it.
- **Fix.** The planner drops it from a column. Under grouping sets a cast to `varchar` stays, since that is another type in PostgreSQL.
- **Failed attempt.** Dropping it from floats too made `stddev(x)::float8` round as a `numeric`, which an existing test showed.
- **Later.** `varchar` became a type within a query, and [casts of expressions](grouping-key-spellings.md) are dropped too.
- **Test.** `test_column_and_its_redundant_cast_are_one_grouping_key` in `tests/sql/test_postgres_values.py`.
