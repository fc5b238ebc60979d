# `VALUES` and `unnest` took the wrong common type

**Found by:** the SQL tester (a model).

**Symptom.** A `date` and a `timestamptz` gave `timestamp`, and a `numeric` with a float turned 2.5e-17 into 0.

**Cause.** Only entries that were casts were unified, by their syntax. DataFusion typed the others.

**Fix.** `scalar/common_type.rs` builds the node with the engine's common type. In `> ANY (ARRAY[...])`, a quoted element now takes its type from up to eight other elements, and not from the first.

**Test.** `values_types` in `tests/sql/test_query_semantics.py`.
