# The debug log had the literals of queries

- **Found by** the access tester (a model).
- **Symptom.** `--log-level debug` logged SQL text.
- **Cause.** The level applied to `sqlparser` and every other library.
- **Fix.** Libraries log at most at `info`, whatever the filter says. That also covers plans and HTTP headers. The cost: no option shows a library's debug lines.
- **Tests.** `test_no_level_logs_a_literal_or_a_parameter`.
