# A two-dimensional default made a `text[]` column unreadable

- **Found by** the tester of the SQL fixes (a model).
- **Symptom.** `DEFAULT ARRAY[['a', 'b'], ['c', 'd']]` was accepted, `INSERT` stored internal bytes, and reads of the table failed with 22021. As a value it gave XX000.
- **Cause.** A cast to an array type keeps its operand's dimensions, so the value had another type than its column.
- **Fix.** An assignment of other dimensions is refused with 42804.
- **Tests.** `test_default_with_further_dimensions_is_refused` in `tests/sql/test_statement_forms.py`.
