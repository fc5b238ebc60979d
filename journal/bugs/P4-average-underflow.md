# P4: `avg` of values that nearly cancel failed

**Found by** the SQL tester (a model). The mean of deviations from a mean failed with 22003.

**Cause.** `avg` ended in the ordinary division, which refuses a quotient that is rounded to under 4 significant digits.

**Fix.** `avg` has its own division, which rounds.

**Same mistake.** The rule also failed `sum(share * share)` for one small share, and `round(100 * (a - b)::numeric / 2, 2)` on a float's
noise. An intermediate result may now be [smaller than its type allows](V21-numeric-intermediates.md). A term of a sum may underflow, and the sum fails only if it is that small too.

**Test.** `test_query` and `test_value_beyond_its_column_is_refused` in `tests/sql/test_numeric.py`.
