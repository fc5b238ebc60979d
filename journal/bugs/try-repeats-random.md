# `try` evaluated `random()` again

**Found by:** the reports tester (a model).

**Symptom.** 36% of the rows of `try(x / floor(random() * 2)::integer)` were NULL instead of half.

**Cause.** `try` finds the failing rows by bisection, which evaluates a row several times.

**Fix.** An operand that calls a volatile function is evaluated one row at a time, which is slower.

**Tests.** `test_try_evaluates_random_once_for_each_row` in `tests/sql/test_query_rewrites.py`.
