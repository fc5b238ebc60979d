# Flight SQL described every parameter with the null type

- **Found by** a reader of the code (a model).
- **Symptom.** Arrow's JDBC driver binds a value in a vector of the described type, so it could bind none. That comes from its source; the driver was not available to run.
- **Cause.** The null type was meant as any type, which only clients that ignore the description accept.
- **Fix.** Parameters have their inferred types, and any type can still be bound. Times are in milliseconds, because some releases of that driver write milliseconds into a vector of any unit.
- **Cost.** Those releases also need a `BigDecimal` with the described scale of 16.
- **Test.** `test_parameter_is_described_with_a_type_that_can_be_bound` in `tests/clients/test_flight_sql.py`. It fails on 6c920124.
