# A small checkpoint took a gigabyte to decode

- **Found by** the lake tester (a model), by reading the code.
- **Symptom.** A checkpoint whose 900 rows share one dictionary value of 1 MiB was decoded without any limit.
- **Cause.** Only pages were limited, and the kernel's decoder copies a value for each row of a batch.
- **Fix.** Each chunk with a dictionary is first read without copies, and its largest batch of strings counts toward a limit of 512 MiB. A bound from the dictionary's longest value would refuse a valid checkpoint with one large schema.
- **Cost.** Those chunks are decoded twice. It was not timed.
- **Test.** `test_long_dictionary_value_of_a_checkpoint_is_not_copied_for_each_row` in `tests/lake/test_metadata_limits.py`, which failed without the fix.
