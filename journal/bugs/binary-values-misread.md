# Binary arrays and 256-bit decimals were misread

- **Found by** the clients tester (a model).
- **Symptom.** A binary `bigint[]` in a `double precision[]` column stored 1 as `5e-324`, and a lower bound of 0 shifted the subscripts. A `decimal256` parameter of Flight SQL compared as text.
- **Cause.** `convert_array` discarded the array's header. `get_postgres_type` had no arm for `Decimal256`.
- **Fix.** `check_array_header` refuses another element type (42804), another lower bound and further dimensions (0A000), for `COPY` and parameters. The text types stay interchangeable.
  `get_parameter_type` makes a `Decimal256` a `numeric`. Adding it to `get_postgres_type` was wrong: `Column::new` then rounded it to an integer, which the tester's script showed.
- **Tests.** `test_binary_array_with_another_header_is_refused` and `test_decimal_parameter_of_any_width_is_numeric`.
