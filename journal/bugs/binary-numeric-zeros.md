# A binary `numeric` with over 100 zeros was refused

- **Found by** the clients tester (a model).
- **Symptom.** `1e-120` failed with 22P03 as a parameter, and a binary export could not be loaded again. asyncpg's `date.max` failed with an error that did not name its cause.
- **Cause.** A limit of 100 omitted zeros kept a few bytes from expanding. asyncpg sends `date.max` as `infinity`, which was decoded as a distant date.
- **Fix.** A value may have all the zeros that the type allows. They are counted before the text exists, and charged to the session or reserved with the upload's batch. A binary infinity is refused as the text `infinity` is. Reading it as 9999-12-31 was rejected: other clients mean infinity by the same bytes.
- **Cost.** None.
- **Test.** `test_binary_numeric_may_have_many_zeros` and the two tests after it in `tests/clients/test_expanding_values.py`.
