# A UNION's column was rounded to its first operand's type

**Found by:** the SQL tester (a model).

**Symptom.** Over `integer UNION ALL numeric`, `LATERAL (VALUES ...)`, `unnest` and `USING` turned 10.49 into 10.

**Cause.** A set operation got its common type only in a pass after planning. Whatever was planned above it had read the type of its first operand.

**Fix.** `scalar/common_type.rs` converts the operands when the set operation is planned. Two corrections for stale types were deleted: retyping outer references, and binding a call again with untyped text.

**Test.** `set_operation_types` in `tests/sql/test_query_semantics.py`.
