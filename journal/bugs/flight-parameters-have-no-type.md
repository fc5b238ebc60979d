# Flight SQL described every parameter with the null type

- **Found by** a reader of the code (a model).
- **Symptom.** Arrow's JDBC driver binds a value in a vector of the described type, so it could bind none. That comes from its source; the driver was not available to run.
- **Cause.** The null type was meant as any type, which only clients that ignore the description accept.
- **Fix.** A parameter has its inferred type if every client binds that exactly. Any type can still be bound.
- **A failed attempt** also described times and `numeric`s. Some releases of that driver write milliseconds into a vector of any unit, so it chose milliseconds. The tester of the fix (a model) showed that pyarrow then truncates microseconds silently,
  and that no one decimal fits every `numeric`. Those keep the null type, which changes no value (`time_parameter`).
- **Test.** `test_parameter_is_described_with_a_type_that_can_be_bound` in `tests/clients/test_flight_sql.py`. It fails on 6c920124.
