# `INSERT ... VALUES` ignored a cancellation while it converted its values

- **Found by** a tester (a model).
- **Symptom.** With a timeout of 0.5 s, an array of 300,000 `numeric`s took 16 s of CPU time, and a costly default for 4,000 rows 41 s. `COPY` reported its error, but kept computing.
- **Cause.** `INSERT` converted on the connection's thread, and no thread of an upload had a [check](H3-uncancellable-expressions.md).
- **Fix.** Both convert on another thread, which stops when the statement is dropped. A single row of up to 4 KiB is still converted in place.
- **Cost.** A large `INSERT` copies its parameters once.
- **Test.** `test_conversion_of_uploaded_values_is_cancellable` in `tests/clients/test_expanding_values.py`. All four cases fail on 6c920124.
