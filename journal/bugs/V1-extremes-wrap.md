# V1: `min` and `max` of a `numeric` wrapped at 2^63 unscaled

**Found by** the operators tester (a model). A `numeric(38,10)` column that grew past 922,337,203.68 gave a maximum that was
2^64 too small, or another thread's smaller maximum.

**Cause.** A direct aggregation table packs an extreme as an offset of up to 62 bits from a base. The first batch had to fit
`i64`, but later batches only had to fit the offset, which can reach past `i64`. Decoding wrapped in 64 bits.

**Fix.** A layout covers a batch's extremes only if they fit `i64`. Other batches take the hash table, as they do from the start. No cost.

**Elsewhere.** I read the other wrapping operations of `operators` and `page` that compute a value: direct keys and sums, hash
accumulators, sort prefixes, join rows, window totals and page codings. Each takes its range from the values that it encodes, or checks
every batch. Random tests missed the bug for two reasons: small tables have no partial aggregation, and a `min` beside the `max`
rejects the batch and so replaces the layout.

The lead (a model) found one more, in `expr`: `date_trunc` wrapped for a timestamp near -2^63, which a table of 7eb0671 can hold. It now fails for any
timestamp outside the type's range (`tests/store/test_managed_tables.py`).

**Test.** `tests/execution/test_value_boundaries.py`: 16 types cross each boundary from 2^7 to 2^126, in every role. On 73f8706 it fails
for `decimal38` and `uint64`, and for no other type.
