# A `text` parameter acted as an untyped literal

**Found by:** the clients tester (a model).

**Symptom.** `tags || $1` with the `varchar` `{b,c}` appended two elements, and with `fragile` it failed. So did `tags || current_setting(...)`. `ORDER BY pg_backend_pid()` was a position.

**Cause.** Binding replaced these by quoted literals, which take the type of the other operand.

**Fix.** They get a cast to their type. As in PostgreSQL, `a_date = $1` with a declared `text` or `varchar` now fails with 42883. The direct operand of a cast and the elements of an array in `= ANY` stay literals.

**Tests.** `test_string_parameter_has_its_declared_type` in `tests/sql/test_expression_paths.py`.
