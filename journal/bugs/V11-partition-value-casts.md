# Partition values got the wrong day, hour or precision

**Found by:** the tables tester (a model).

**Symptom.** `day=2024-01-01 00:00:00+01:00`, declared `date`, read as 2023-12-31. A `timestamptz` without an offset ignored the session's zone, and nanoseconds and decimals were cut.

**Cause.** `get_partition_value` used Arrow's cast, whose rules are not SQL's.

**Fix.** It uses the engine's cast in the session's zone, and refuses a value that the cast would round. The zone is part of a table's definition if it has a `timestamptz` column, so sessions in different zones no longer share a pass over such a table.

**First attempt.** It passed the session's setting as the zone, although the engine's casts take an offset with the opposite sign, and it unescaped
a `bytea`. The tester of the store's fixes (a model) found both. The zone now comes from the planner's `get_time_zone`, and a `bytea` with a backslash is refused, since
DuckDB escapes bytes in names and Hive does not. A declared `date` or `real` still rounds as its cast does.

**Test.** `test_partition_value_and_literal_have_one_zone`, `test_partition_value_is_cast_as_in_sql` and `test_partition_value_is_never_rounded` in `tests/tables/test_stored_values.py`.
