# An `IN` list with columns was compared in one type

- **Found by** the core tester (a model). [A first attempt](rare-expression-forms.md) was undone.
- **Symptom.** `day IN ('2024-03-01 10:00', at)` was false. Other lists differed too: a float column in the list made a `bigint` equal to its neighbour.
- **Cause.** All operands got one common type. PostgreSQL gives one only to the value and the elements that read no column of their own query, if there
  are several, and compares each other element as `=` would.
- **Fix.** The list is divided where names are resolved, which can tell own columns from outer ones and sees those of subqueries. The first attempt was in
  the expression binder, which cannot. Elements with the same type of comparison still form one list.
- **Regression of the fix,** found by its author. `$1 IN (day, at)`, which PostgreSQL refuses, described its parameter as `date`. It has the list's common type again.
- **Check.** Of 3,000 random lists of times, numbers and text, with subqueries and outer columns, 64 differed from PostgreSQL before, and none afterwards.
  15 others are now errors, as in PostgreSQL.
- **Test.** `test_in_list` in `tests/sql/test_postgres_values.py`.
