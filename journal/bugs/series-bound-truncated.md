# A quoted bound of `generate_series` lost its time of day

**Found by:** the core tester (a model).

**Symptom.** `generate_series(DATE '2024-03-01', '2024-03-02 23:00', '1 hour')` had 25 rows instead of 48.

**Cause.** The quoted bound took the type of the other bound, but PostgreSQL has no series of `date`.

**Fix.** Next to a `date`, a quoted bound or a parameter is `timestamptz`, as in PostgreSQL, and so is the result.

**Test.** `series` in `tests/sql/test_query_semantics.py`.
