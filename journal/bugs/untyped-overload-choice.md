# Quoted arguments outweighed a typed one in the choice of an overload

**Found by:** the comparison of parameter types with PostgreSQL's (V9).

**Symptom.** `width_bucket` of a `numeric` with quoted bounds was computed in floats, so a value on a boundary could get the bucket below.

**Cause.** The costs of all arguments were added, and an untyped one prefers `double precision`.

**Fix.** As in PostgreSQL, the typed arguments choose first.

**Test.** `syntax` in `tests/sql/test_query_semantics.py`, and `tests/clients/test_parameter_types.py`.
