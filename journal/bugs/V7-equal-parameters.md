# V7: a subquery correlated on an interval duplicated outer rows

**Found by** the SQL and operators testers (models). With `1 month` and `30 days` in the outer column, rows appeared twice or got the
other's answer. With `0` and `-0`, both got one answer.

**Cause.** Decorrelation groups and joins by a subquery's parameters. Grouping compared intervals by their fields and joins by their
length, and both took `-0` for `0`, although the subquery can tell such values apart.

**Fix.** A float or interval parameter is replaced by an integer encoding of its bits, which the subquery decodes. A float that is
only compared by `=` stays as it is. Other subqueries on a float now read a domain, where an equality could supply the value before.

**Same mistake,** reproduced and fixed:

- `reduce_duplicates` merged `0` and `-0` below `EXISTS`, which lost rows. It now groups by the encoding. A first fix skipped floats and
  intervals, which made such an `EXISTS` quadratic, as the tester of the SQL fixes (a model) found.
- A scalar subquery collects its value with `min`, which turned `-0` into `0`. It collects the encoding.

The other places that group or substitute equal values already check `has_identical_equals` or exclude intervals: equivalence classes,
predicates below groupings, eager aggregation, run-time filters, hot keys and histograms.

**Test.** `tests/sql/test_equal_values.py`.
