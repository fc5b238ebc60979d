# Grouping turned `-0` into `0`

- **Found by** the testers of the first fixes after 0.5.0 (models).
- **Symptom.** `DISTINCT`, `GROUP BY`, set operations, `min`, `max`, `mode` and `percentile_disc` returned `0` for a group that had only `-0`.
- **Cause.** The aggregation operator normalizes float keys, and emits the normalized key. It normalized the arguments of `min` and `max` alike.
- **Fix.** `min` and `max` normalize only NaN. A float key is output as the `min` of its group, as a `numeric` or an interval already was.
- **Cost.** A grouping by a float whose key is read has one more state of 8 bytes for each group.
- **Tests.** `test_negative_zero_keeps_its_sign` and `test_both_zeros_are_one_group` in `tests/sql/test_equal_values.py`.
