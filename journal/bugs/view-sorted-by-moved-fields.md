# A view sorted by other fields of a struct

- **Found by** the clients tester (a model).
- **Symptom.** After a file was rewritten with a struct's fields in another order, a view with `ORDER BY stamp LIMIT 1` or `max(stamp)` silently chose another row.
- **Cause.** The bindings recorded which fields are paired, but not which comes first.
- **Fix.** They also record the order of the fields of each sort key, inequality and extreme. The view then fails with 42703. Stored views lack these records, and are not checked against them.
- **Cost.** A view with `max_by(a_struct, x)` fails too, since the struct breaks ties.
- **Test.** `test_view_fails_if_it_would_pair_other_fields` in `tests/store/test_view_bindings.py`, which failed before the fix.
