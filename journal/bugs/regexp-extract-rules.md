# `regexp_extract` followed PostgreSQL's rules

**Found by:** the sql and reports testers (models).

**Symptom.** `regexp_extract(s, '\bword\b')` found nothing, and `'.*?(\d+)'` captured one digit.

**Cause.** The function exists only in other dialects, but was a macro for `regexp_substr`.

**Fix.** It is a function of its own, which takes the first match in backtracking order. `\b` and `\B` are word boundaries, and `.` matches no newline.

**Tests.** `tests/sql/test_query_rewrites.py`, against DuckDB.
