# Guards, quoted literals and keywords gave false errors

**Found by:** the SQL testers of this and earlier rounds (models).

**Symptom.** `CASE`, `COALESCE` and `FILTER` did not prevent an overflow in a subquery's output, nor an error in a `LATERAL (VALUES ...)` of one row. A quoted literal failed in `bool_and`, in `ON`, and in an operand of `UNION` that has `LIMIT`. So did `(regexp_match(...))[-1]`, `GROUP BY cube`, and the table aliases `view`, `set`, `sort` and `partition`.

**Cause.** Only outputs that can fail on ordinary values were evaluated where they are read, and `VALUES` always had a union. Those literals became `text`. The parser reserves those words.

**Fix.** An output that can only overflow is evaluated where it is read, up to 128 nodes, while all its readers are conditional. That, and the single row of `VALUES`, are restored from the reverted 89d9e214. The literals are cast, and the words are names unless their clause follows.

**Tests.** `test_rows_equal_those_of_postgres` in `tests/sql/test_query_rewrites.py`.
