# Valid spellings gave syntax errors

- **Found by** the SQL tester (a model).
- **Symptom.** 42601 for a comment directly after `||`, for `E'\303\251'`, for `((SELECT 1) LIMIT 1)` in an expression, and for `FETCH` before `OFFSET`.
- **Cause.** The parser library misreads them. Statements were also split with another dialect than the planner's, which took `||--` for an operator.
- **Fix.** One dialect splits and parses. The two lexical cases are respelled first, and the other two are rewritten as tokens.
- **Open.** `'today'` needs a cast, and `DateStyle` is fixed. Both are documented, give a clear error, and would be new features.
- **Test.** `tests/sql/test_spellings.py`.
