# A described `RETURNING` with a `numeric` parameter always failed

- **Found by** the clients tester (a model).
- **Symptom.** `RETURNING fee * $1` gave "cached plan must not change result type".
- **Cause.** The outputs whose scale depends on a parameter were sought in the source of the `INSERT`.
- **Fix.** They are sought in its `RETURNING` list.
- **Cost.** None.
- **Test.** `test_described_statement_runs_with_its_value` in `tests/clients/test_parameter_types.py`. It failed before the fix.
