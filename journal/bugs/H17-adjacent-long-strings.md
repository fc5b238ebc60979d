# Adjacent long strings failed a scan with 53200

**Found by:** the tables tester (a model).

**Symptom.** 1,000 adjacent strings of 50 kB among 100,000 short ones needed 115 MB of scratch, as did 16 kB strings with a common prefix.

**Cause.** A segment's length came from its page's mean stored value size.

**Fix.** In a page of over 4 MiB, and in any DELTA_BYTE_ARRAY page, the decoder reads the lengths ahead and ends the segment at a batch's bytes. Skipping and dictionary steps do the same. Cost: such a page is decompressed even where the filter then selects none of its rows.

**Test.** `test_adjacent_long_strings_are_read_in_short_segments` in `tests/tables/test_stored_values.py`.
