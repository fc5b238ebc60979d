# P5: `stddev` of an ordinary `numeric(38,9)` failed

**Found by** the SQL and operators testers (models). One value of 10^10 gave 22003, although the result is a small float.

**Cause.** Each value was squared as a 38-digit decimal. A scale over 9 took floats instead, which rounded each value first: the variance of
`1e9 + x / 7` was wrong from about its 10th digit.

**Fix.** A type of over 19 digits is squared in 256 bits, and the square's four words are summed separately. No `numeric` goes through floats.
Such a variance keeps 7 sums for a group instead of 4.

**Test.** `test_variance_is_exact` in `tests/sql/test_numeric.py`.
