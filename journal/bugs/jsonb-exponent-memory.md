# Uploading `jsonb` with exponents took a coordinator past its budget

- **Found by** the memory tester (a model), as a lead.
- **Symptom.** 2 MB of arrays of `1e1999` took a coordinator to 1.2 GB with `COPY`, and to 1.9 GB with `INSERT ... VALUES`.
- **Cause.** A `jsonb` keeps its normalized text, in which an exponent is spelled out. A batch was sized and reserved by its input.
- **Fix.** The numbers and exponents of the input are counted first. A batch ends at 4 MiB of them, and `COPY` reserves them. Reserving alone was not enough: the allocator kept each thread's freed batches of 70 MB.
- **Cost.** Up to two more passes over the text of a table that has a `jsonb` column.
- **Test.** `test_jsonb_exponents_are_reserved` in `tests/clients/test_expanding_values.py`.
