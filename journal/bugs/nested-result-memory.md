# Encoding nested results took a coordinator to gigabytes

- **Found by** the memory tester (a model).
- **Symptom.** Arrays of NULL structs over Flight SQL, or deep `ROW`s as text, passed 3 GiB. Smaller ones failed with 53200, or exceeded the message limit of ADBC's driver. So did many padded `numeric`s.
- **Cause.** A chunk was a whole batch, reserved at four times its size in memory, and checked after it was encoded. A NULL struct has 1 byte there, and all its fields in Arrow.
- **Fix.** Each protocol estimates each nested value, and chunks end at 4 MiB of those estimates. One row is refused before it passes the pool in Arrow, or 64 MiB as text. A chunk that outgrows its reservation is dropped and encoded again, instead of waiting unreserved.
- **Cost.** One more pass over nested values. The limit of 64 MiB of text applies to a row, instead of each value.
- **Test.** `test_deep_rows_are_delivered_as_text` and the tests after it in `tests/clients/test_expanding_values.py`.
