# `char(n) = ANY($1)` missed its match if the array had a NULL

- **Found by** the clients tester (a model).
- **Symptom.** A `varchar[]` parameter `{"ab  "}` matched the row `ab`, and `{"ab  ",NULL}` did not.
- **Cause.** Its elements are bound without a type, so that their trailing spaces do not count. But a NULL was cast to `text`, which then became the type of all.
- **Fix.** The NULL has no type either.
- **Test.** `test_described_statement_runs_with_its_value` in `tests/clients/test_parameter_types.py`. Two of its cases failed before the fix.
