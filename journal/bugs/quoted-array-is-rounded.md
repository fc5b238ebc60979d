# A quoted array was rounded to the scale of the array beside it

**Found by:** the reports tester (a model).

**Symptom.** `ARRAY[1.5] || '{2.25}'` was `{1.5,2.3}`, and `weights @> '{1.54}'` was true for `{1.5}`.

**Cause.** A quoted literal kept its own digits only beside a scalar `numeric`.

**Fix.** Beside an array, struct or map, each `numeric` part of the literal's type has no scale.

**Tests.** `tests/sql/test_expression_paths.py`, which compares one expression as a literal, a parameter and a column, in a view, a grouping set, a window and a saved result of each size.
