# A cancelled export blocked its directory's name for an hour

- **Found by** reading the code, and then reproduced.
- **Symptom.** After `COPY ... TO 'a/b'` was cancelled on S3, `COPY ... TO 'a'` failed with 58P02.
- **Cause.** The cancellation abandoned the write of the intent, and the deletion overtook it.
- **Fix.** The write runs to its end, and the deletion waits for it.
- **Test.** `test_export_that_is_cancelled_while_it_writes_its_intent_blocks_no_name` in `tests/store/test_export_intents.py`.
