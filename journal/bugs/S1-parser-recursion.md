# One statement overflowed the stack of the coordinator

**Found by:** the clients tester (a model).

**Symptom.** 1 MB of `interval interval ...` or `table(a table(a ...` aborted the process.

**Cause.** sqlparser counts the recursion only of expressions, queries, relations and statements.

**Fix.** The cycles of its call graph that bypass the counter were listed by a script. Each needs brackets, `ARRAY<` or a nested operand, and each of those is now limited to 100 levels. DataFusion's parser, whose `EXPLAIN` recurses, is no longer used.

The first test passed only because the default memory budget refused the longest chains. With a larger one, `a+a+...+a ISNULL` still aborted, in the dialect's own `clone`, which now checks the depth first. Cost: the operand of `ISNULL`, `IS DISTINCT FROM` and `BETWEEN SYMMETRIC` can chain at most 10,000 `AND` or `OR`.

**Test.** `tests/sql/test_parser_recursion.py`.
