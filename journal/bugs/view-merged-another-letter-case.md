# A view's `USING` switched to a column of another letter case

- **Found by** the clients tester (a model), from the code.
- **Symptom.** A view with `USING (n)` joined on `"N"`, and silently on `n` once a file had both, or the reverse.
- **Cause.** The bindings of a merged column had only its relation, and its name in lower case.
- **Fix.** They also have its exact name, which counts if its relation has several spellings, as for other names. Stored views lack these records, and are not checked against them.
- **Test.** `test_merged_column_is_not_replaced_by_one_of_another_letter_case` in `tests/store/test_view_bindings.py`, which failed before the fix.
