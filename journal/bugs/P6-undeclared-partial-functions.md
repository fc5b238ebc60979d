# P6: `::numeric` and other fallible calls ignored the documented guards

**Found by** the SQL tester (a model). `(SELECT value::numeric FROM attributes a WHERE a.parcel_id = w.parcel_id)` failed on another
parcel's `'red'`.

**Cause.** The planner had its own list of the functions that fail on ordinary values. Functions that were added later were not on it.

**Fix.** The list is gone. An overload does not compile into the allowlist until it declares itself infallible, overflowing, partial
(in all or in named arguments) or volatile. Newly partial are the casts of floats and text to `numeric`, trigonometric functions, and,
with a column as the pattern, template, unit, zone or encoding, `~`, `LIKE`, `SIMILAR TO`, `format`, `to_char`, `extract`, `date_trunc`
and `encode`. Subqueries with those now read a domain.

**Tests.** `tests/sql/test_partial_functions.py`. `crates/expr/tests/edge_values.rs` calls every function with extreme arguments, and requires
that one which fails other than by overflow is declared partial.
