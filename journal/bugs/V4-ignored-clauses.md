# `SELECT TOP` and other clauses were ignored

**Found by:** the suites tester (a model).

**Symptom.** `SELECT TOP 3` returned all rows. `LATERAL VIEW`, `SORT BY` and `CLUSTER BY` had no effect.

**Cause.** The planner replaced DataFusion's, which refused them, and read only the fields that it knew.

**Fix.** `sql/clauses.rs` destructures each node without `..`, and refuses what is not planned. That also found `DISTRIBUTE BY`, table hints, types in column aliases, `GLOBAL JOIN`, a repeated window name, and clauses or surplus arguments on `now`, `grouping`, `lag`, `generate_series`, `regexp_match` and `make_interval`.

**Test.** `test_clause_is_refused_instead_of_ignored` in `tests/sql/test_query_semantics.py`.
