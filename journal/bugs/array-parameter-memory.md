# An array parameter took a coordinator to gigabytes

- **Found by** the clients tester and the access tester (models).
- **Symptom.** `unnest($1::integer[])` of 300,000 elements took 2.3 GiB. So did a Flight SQL list whose elements share one long string.
- **Cause.** The cast of an array literal became a cast of each element, at about 9 KB of syntax tree each, in one step without a check of the budget. A Flight SQL list became text before its size was checked.
- **Fix.** A literal of over 16 KiB is cast as one value, unless its type has a length or precision that only the cast of an element applies. `= ANY` still expands it, so that scans prune. Every expansion checks the budget at each element. The strings of a list are counted before they are copied. The coordinator computes an `INSERT` that has large parameters and reads no table, since a worker's plan has at most 1 MiB.
- **Cost.** In Arrow, the elements of a long `numeric[]` literal are text, as are those of a `numeric[]` column. The tester of this fix (a model) found that it changed the meaning of `today`, and of a `varchar` with a trailing space beside `char(n)`. A literal with such an element is expanded, and so is refused with 53200 if it is very long.
- **Test.** `test_bulk_insert_from_two_arrays` and the tests after it in `tests/clients/test_expanding_values.py`.
