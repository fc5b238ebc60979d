# Constants were taken for grouping keys, or the reverse

**Found by:** the SQL and core testers, and the audit of documented differences (models).

**Symptom.** `SELECT 'heavy', count(*) ... GROUP BY ALL` had no row for no input. `ROLLUP (1::int)` left the output `1` in the total row, and a window's `ORDER BY 1` ignored that key.

**Cause.** Every output without an aggregate was a key of `ALL`. The output `1` and `1::int` were different expressions.

**Fix.** A key of `ALL` reads a column of its own query, and no aggregate or window function. An integer output is the same expression as its cast. With grouping sets, a window's typed constant stands for an equal key.

**Test.** `constant_keys` and `test_extension_follows_duckdb` in `tests/sql/test_query_semantics.py`.
