# `jsonb - text[]` ignored cancellation

- **Found by** the memory tester (a model).
- **Symptom.** With 100,000 keys, a cancelled query kept its threads and memory for minutes.
- **Cause.** The loop over the array for each key reported no steps. Neither did `jsonb @>` for each element that it compared with a long string, or the formatting of a nested value as text.
- **Fix.** All three report their steps. `a @> a` on arrays already did.
- **Cost.** None. The operators are still quadratic.
- **Test.** The cases `jsonb key removal`, `jsonb containment` and `array containment` of `test_costly_expression_yields_and_stops` in `tests/execution/test_costly_queries.py`.
