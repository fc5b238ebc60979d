# Inferred parameter types changed the answer

**Found by:** the clients, SQL and suites testers (models).

**Symptom.** A JDBC statement answered differently from its fifth execution, when the driver describes it: `? AT TIME ZONE 'Asia/Tokyo'` was 18 hours off.

**Cause.** Inference took the first type that made a call valid, or DataFusion's guess, from a plan whose set operations had no common type yet.

**Fix.** A parameter is a call of type `Null`, which the binder converts as it does a quoted literal. `scalar/parameters.rs` reads that cast. DataFusion's inference and the list of fallback types are gone. Frame offsets, `FETCH FIRST (...)` and `ESCAPE` now take parameters.

Comparing every probe template with PostgreSQL showed that `&`, `|`, `#`, `gcd`, `lcm` and `OVERLAPS` also typed quoted literals wrongly. The calls that still differ are in the test's `DIFFERENT_CALLS`.

**Test.** `tests/clients/test_parameter_types.py`.
