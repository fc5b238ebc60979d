# Two disagreements with the coordinator's tokenizer

The clients tester (a model) found both. Each test fails on 3497725.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `COPY items ("a""""b")` exported the column `a"b` | The text of sqlparser's `Ident` takes two adjacent quotes for an escaped one | `quote_name`, which saved results had inline | `test_copy_keeps_the_quotes_in_a_name` |
| `plimsoll sql` missed a statement's end after `E'\xc3\xa9'`, and cut one inside a comment after a concatenation | It used the tokenizer without the coordinator's corrections | Both call `mask_misread_text` | `test_script_is_split_as_the_coordinator_reads_it` |
