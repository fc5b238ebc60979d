# asyncpg cannot send an array other than `text[]` (open)

- **Found by** a tester (a model), and reproduced with asyncpg from PyPI.
- **Symptom.** `1 = ANY($1)` fails with 0A000. Scalar parameters and `text[]` work.
- **Cause.** The driver first reads the array's type with a query that needs `WITH RECURSIVE`, array values, and rows for array types in `pg_type`.
- **Not fixed.** Those are three new features. Answering by the query's text would break with the driver's next version.
- **Test.** `tests/known_bugs/test_syntax_issues.py` has the recursive core of that query, and is expected to fail.
