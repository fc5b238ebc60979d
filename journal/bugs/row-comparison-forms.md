# Some comparisons of rows treated NULL as a value

**Found by:** the sql tester (a model).

**Symptom.** `(a, b) BETWEEN ...` and `((a, b)) = ((c, d))` took NULL for the greatest value. `ROW(1, s) IS NOT NULL` also tested the fields of the struct `s`. `ARRAY[a, b]::text[]` turned two arrays into two strings.

**Cause.** These are rewritten before types are known. Only a bare row in a binary comparison or `IN` was expanded; each field got the test of a whole value; each entry was cast to the element type.

**Fix.** Parentheses around a row are removed, and `BETWEEN` becomes two comparisons. A field is tested by `IS DISTINCT FROM NULL`. The cast of an entry is completed once its type is known.

**Tests.** `tests/sql/test_expression_paths.py`, which compares one expression as a literal, a parameter and a column, in a view, a grouping set, a window and a saved result of each size; `tests/sql/test_query_rewrites.py`.
