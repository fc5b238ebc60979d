# `day >= date($1) AND instant >= $1` dropped the time of day

- **Found by** the clients tester (a model).
- **Symptom.** An untyped `$1` was a `date`, so the second condition accepted earlier rows of that day.
- **Cause.** `date(x)` is a cast, which types its parameter as its target. PostgreSQL does that only for a quoted literal, and otherwise calls `date(timestamptz)`.
- **Fix.** For inference, the parameter is first cast to `timestamptz`.
- **Cost.** Flight SQL now describes it with the null type, as any timestamp.
- **Still open.** If `date($1)` is its only use and the statement is not described, it binds as a quoted literal, which ignores an offset in the value.
- **Tests.** `test_parameter_has_the_value_that_it_has_in_postgres`, and `test_functions_and_operators_give_the_types_of_postgres`, which no longer excludes this call.
