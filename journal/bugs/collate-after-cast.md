# `x::text COLLATE "C"` was a syntax error

- **Found by** a tester (a model).
- **Cause.** The parser library takes `COLLATE` only directly after an operand.
- **Fix.** The dialect parses it as an operator.
- **Test.** `test_result_equals_postgres` in `tests/sql/test_rare_forms.py`.
